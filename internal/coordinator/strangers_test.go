package coordinator

import (
	"context"
	"net"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborline/harborline/internal/coordinator/admission"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// An addressed connection has only an address.
type addressed struct {
	net.Conn
	host byte
}

func (c addressed) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.host)} }

func TestAPageThatHasSaidHelloIsHeardWhileStrangersAreShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{queue: admission.New(admission.Config{Turns: 1, Round: func(admission.Rank, bool) { time.Sleep(100 * time.Millisecond) }})}
		s.metrics = &metrics{requests: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "requests"}, []string{"route", "result"})}
		known, stranger := addressed{host: 1}, addressed{host: 2}
		r := httptest.NewRequestWithContext(context.WithValue(t.Context(), visitKey{}, &visit{from: sourceOf(known)}), "POST", "/v1/hello", nil)
		r.Header.Set("Origin", "https://example.com")
		s.awaitHello(httptest.NewRecorder(), r, meet.Hello{})
		for range 20 {
			go s.queue.Pass(t.Context(), admission.Request{Rank: admission.Unsorted})
		}
		time.Sleep(1050 * time.Millisecond)
		if s.shedsPage(stranger); s.shedsPage(known) || !s.shedsPage(stranger) { // the first is let through, as some always are
			t.Error("the wrong one is shed")
		}
		time.Sleep(admission.Patience)
	})
}

func TestAConnectionThatIsShedIsClosedAndTheNextIsAccepted(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer l.Close()
	var dialled [2]net.Conn
	for i := range dialled {
		dialled[i], err = net.Dial("tcp", l.Addr().String())
		must(t, err)
		defer dialled[i].Close()
	}
	first := func(c net.Conn) bool { return c.RemoteAddr().String() == dialled[0].LocalAddr().String() }
	conn, err := strainer{l, first}.Accept()
	must(t, err)
	defer conn.Close()
	if _, err := dialled[0].Read(make([]byte, 1)); err == nil || first(conn) {
		t.Errorf("the first was kept: %v", err)
	}
}
