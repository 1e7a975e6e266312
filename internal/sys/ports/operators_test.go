package ports

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"
)

func TestIdleConnectionsKeepNoProbeFromAMetricsPort(t *testing.T) {
	s := httptest.NewUnstartedServer(http.NotFoundHandler())
	s.Listener = ForOperators(s.Listener)
	s.Start()
	defer s.Close()
	var idle []net.Conn
	for range operatorConnections {
		c, err := net.Dial("tcp", s.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		idle = append(idle, c)
	}
	answer, err := (&http.Client{Timeout: 20 * time.Second}).Get(s.URL)
	if err != nil {
		t.Fatal(err)
	}
	answer.Body.Close()
	idle[0].SetReadDeadline(time.Now().Add(20 * time.Second))
	if _, err := idle[0].Read(make([]byte, 1)); os.IsTimeout(err) {
		t.Error("the oldest is still open, so the bound is not kept")
	}
}
