package coordinator

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// Its Welcome never arrives, and a leader that did not see the grant gives its name to another device.
func TestACallReconcilesThoughAStayNeverLearntOfItsPlace(t *testing.T) {
	need.Time(t)
	need.Fix(t, "A5e")
	s := newSite(t, 1, time.Hour)
	s.startAll()
	token := s.token("tech", 0)
	join := func(h meet.Hello) {
		s.within(time.Minute, "it has no place", func() bool {
			w, _ := s.Hello(t.Context(), s.addr, token, h)
			return w.Place != nil
		})
	}
	unaware := meet.Hello{Stay: 1, Device: []byte("phone")}
	join(unaware)
	s.stopAll()
	s.startAll()
	join(meet.Hello{Stay: 2, Device: []byte("laptop")})
	_, err := s.Hello(t.Context(), s.addr, token, unaware.Withdrawing())
	must(t, err)
	must(t, s.Deliver(t.Context(), s.addrs, token, stayOf(token, 2)))
	s.within(3*time.Second, "the call does not reconcile", func() bool { return s.account(0).Reconciled })
}
