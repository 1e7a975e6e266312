package sdk_test

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestAProxyThatOpensTLSDoesNotHideAStraightWay(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	own := httptest.NewTLSServer(nil) // for its certificate
	own.Close()
	var opened atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			defer conn.Close()
			opened.Add(1)
			io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n")
			tls.Server(conn, &tls.Config{Certificates: own.TLS.Certificates}).Handshake()
		}
	}))
	defer proxy.Close()
	call := caller{name: "tech", options: harborline.Options{Proxy: proxy.URL}}.join(t, localtest.Start(t, "a"))
	if err := call.Accepted(limited(t)); err != nil {
		t.Fatal(err)
	}
	if hangUp(t, call); opened.Load() == 0 {
		t.Error("the proxy was never tried")
	}
}
