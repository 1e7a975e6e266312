package gateway

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestPagesOfManyOriginsKeepNoOtherPageOut(t *testing.T) {
	socket, err := net.ListenPacket("udp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	g, err := New(nil, socket)
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	g.shares.strangers.Every = time.Hour // as if the flood went on
	wait := func(origin string) time.Duration {
		r := httptest.NewRequest(http.MethodPost, "/whip", nil)
		r.Header.Set("Origin", origin)
		return g.charge(r, "token")
	}
	for n := range 1000 {
		wait(fmt.Sprintf("https://%d.flood.test", n))
		wait(fmt.Sprintf("https://flood-%d.test:%d", n%50, n))
	}
	if wait("https://clinic.test") > 0 {
		t.Error("an honest page's first offer is turned away")
	}
}
