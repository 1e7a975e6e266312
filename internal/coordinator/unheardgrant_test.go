package coordinator

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/driver/transport"
	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

// Its Welcome never arrives, and a leader that did not see the grant gives its name to another device.
func TestACallReconcilesOnceAStayHasSignedThatItHadNoPlace(t *testing.T) {
	need.Time(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	token := s.token("tech", 0)
	join := func(h meet.Hello) {
		s.within(time.Minute, "it has no place", func() bool {
			w, _ := s.Hello(t.Context(), s.addr, token, h)
			return w.Place != nil
		})
	}
	key := report.NewKey(rand.Reader, "c1", "tech")
	unaware := meet.Hello{Stay: key.Stay, Device: []byte("phone")}
	join(unaware)
	s.stopAll()
	s.startAll()
	join(meet.Hello{Stay: 2, Device: []byte("laptop")})
	must(t, s.Deliver(t.Context(), s.addrs, token, stayOf(token, 2)))
	for _, notItsWord := range []string{"", report.NewKey(rand.Reader, "c1", "tech").Disclaim(), key.Sign(stayOf(token, 1))} {
		h := unaware.Withdrawing()
		h.Device, h.Disclaimer = []byte("a copy of the token"), notItsWord
		_, err := s.Hello(t.Context(), s.addr, token, h)
		if must(t, err); s.account(0).Reconciled {
			t.Fatalf("the call reconciles on %q", notItsWord)
		}
	}
	_, err := s.Hello(t.Context(), s.addr, token, unaware.Withdrawing()) // or the phone could be let in below
	must(t, err)
	phone := driver.Config{
		Endpoint: endpoint.Config{Call: "c1", Party: "tech", Device: unaware.Device, Stay: key.Stay}, Key: key,
		Coordinators: s.addrs, Token: token, Pin: s.keys.Pin, Networks: &transport.Access{Networks: transport.AnyOf{}, Coordinators: s.addrs},
	}
	s.within(3*time.Second, "the call does not reconcile", func() bool {
		driver.Start(phone).Stop() // it gives up
		return s.account(0).Reconciled
	})
}

// A page cannot sign so: its Worker may have taken the place, and not yet have told it.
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
