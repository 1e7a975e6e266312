package coordinator

import (
	"net/http"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// It files its report while it talks, or before it has even joined.
func TestFilingAReportEndsAStay(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	for party, first := range map[string]bool{"tech": false, "clinic": true} {
		token, h := s.token(party, 0), meet.Hello{Key: make([]byte, 32), Stay: 1}
		if first {
			must(t, s.Deliver(t.Context(), s.addrs, token, stayOf(token, 1)))
		}
		w, err := s.Hello(t.Context(), s.addr, token, h)
		must(t, err)
		h.Place, h.InTouch = w.Place, true
		if first {
			s.within(time.Minute, "it stays", func() bool {
				status, _ := s.ask("GET /v1/live/c1", s.operator, "")
				return status == http.StatusNotFound
			})
		} else {
			must(t, s.Deliver(t.Context(), s.addrs, token, stayOf(token, 1)))
		}
		if w, _ := s.Hello(t.Context(), s.addr, token, h); w.Refused != meet.Filed {
			t.Errorf("%s keeps its place: %+v", party, w)
		}
		if status, body := s.ask("GET /v1/live/c1", s.operator, ""); status != http.StatusNotFound {
			t.Error("it is listed:", body)
		}
	}
}
