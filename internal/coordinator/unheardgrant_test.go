package coordinator

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// supersedeUnaware grants places whose Welcomes never arrive, and has a leader that did not see the grants give the names to other devices.
// It returns the first stays' Hello.
func (s *site) supersedeUnaware(tokens ...string) meet.Hello {
	join := func(h meet.Hello) {
		for _, token := range tokens {
			s.within(time.Minute, "it has no place", func() bool {
				w, _ := s.Hello(s.t.Context(), s.addr, token, h)
				return w.Place != nil
			})
		}
	}
	unaware := meet.Hello{Stay: 1, Device: []byte("phone")}
	join(unaware)
	s.stopAll()
	s.startAll()
	join(meet.Hello{Stay: 2, Device: []byte("laptop")})
	return unaware
}

// The two may have talked for all that it knows. One alone had nobody to talk to, so it may crash with no word.
func TestACallReconcilesOnceAllButOneOfThoseWhoNeverLearntOfAPlaceHaveWithdrawn(t *testing.T) {
	need.Time(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	tokens := []string{s.token("tech", 0), s.token("clinic", 0)}
	unaware := s.supersedeUnaware(tokens...)
	for _, token := range tokens {
		must(t, s.Deliver(t.Context(), s.addrs, token, stayOf(token, 2)))
	}
	s.lacks(0, "before either has withdrawn")
	s.within(time.Minute, "the call does not reconcile", func() bool {
		s.Hello(t.Context(), s.addr, tokens[0], unaware.Withdrawing())
		return s.account(0).Reconciled
	})
}

func TestACallReconcilesThoughAStayNeverLearntOfItsPlace(t *testing.T) {
	need.Time(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	token := s.token("tech", 0)
	unaware := s.supersedeUnaware(token)
	_, err := s.Hello(t.Context(), s.addr, token, unaware.Withdrawing())
	must(t, err)
	must(t, s.Deliver(t.Context(), s.addrs, token, stayOf(token, 2)))
	s.within(3*time.Second, "the call does not reconcile", func() bool { return s.account(0).Reconciled })
}
