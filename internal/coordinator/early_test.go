package coordinator

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestAPartyThatFilesItsReportAndTalksOnIsListed(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	need.Fix(t, "S24")
	s := layOut(t, 1, time.Hour)
	s.startAll()
	token, h := s.token("tech", 0), meet.Hello{Key: make([]byte, 32), Stay: 1}
	greet := func() (w meet.Welcome) {
		s.within(time.Minute, "the party has no answer", func() bool {
			time.Sleep(100 * time.Millisecond)
			w, _ = s.Hello(t.Context(), s.addr, token, h)
			return w.Place != nil || w.Refused != "" || h.InTouch && w.InTouch
		})
		return w
	}
	h.Place = greet().Place
	h.InTouch = true
	greet()
	must(t, s.Deliver(t.Context(), s.addrs, token, stayOf(token, 1)))
	if greet().Refused != "" {
		return
	}
	if _, body := s.ask("GET /v1/live/c1", s.operator, ""); !strings.Contains(body, `"tech"`) {
		t.Error("it keeps its place, and is not listed:", body)
	}
}
