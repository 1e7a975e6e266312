package client

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/harborline/harborline/internal/protocol/meet"
)

func TestAnOlderCoordinatorsAnswersAreNotTaken(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, `{"seat":5,"ticket":"AAAA","relays":[{"id":"a"}]}`)
	}))
	defer server.Close()
	c, addr := newClient(server.Client().Transport.(*http.Transport).TLSClientConfig, nil), server.Listener.Addr().String()
	defer c.End()
	// Neither is final, as that coordinator may be the next to be upgraded.
	if w, err := c.Hello(t.Context(), addr, "", meet.Hello{}); !errors.Is(err, meet.Mismatch(1)) || Final(err) || w.Ticket != nil {
		t.Errorf("a party got %+v, %v", w, err)
	}
	if b, err := c.Publish(t.Context(), addr, Publication{}); !errors.Is(err, meet.Mismatch(1)) || b.Relays != nil {
		t.Errorf("a relay got %+v, %v", b, err)
	}
}
