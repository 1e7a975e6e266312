package endpoint_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/protocol/report"
)

// a crashes and dials again as b hangs up. b may play one frame of it, and then gets no packet for a while, so it hears late where its ledgers start.
func TestAPartyMetAfterAHangUpIsOwedNothingMoreOfAKindThatNeverPlayed(t *testing.T) {
	for gap := 120 * time.Millisecond; gap <= 400*time.Millisecond; gap += 40 * time.Millisecond {
		w := newWorld(t, 1)
		w.deskLag = 150 * time.Millisecond
		in := w.gather(two...)
		in[0].off = true
		b, again := in[1], w.dial("a", "a's")
		again.size = func(frame.Order) int { return 20 }
		w.run(gap)
		b.Hangup(w.now())
		b.read = func(f frame.Played) {
			if f.Stay > 0 {
				b.read, w.drops = nil, func(to netip.AddrPort, _ int) bool { return to == b.addr }
				w.After(600*time.Millisecond, func() { w.drops = nil })
			}
		}
		w.run(2 * time.Second)
		again.Hangup(w.now())
		reports := w.filed(4*time.Second, b, again)
		if len(reports[1].Ledgers) != 4 {
			t.Fatalf("b hung up %v after a dialled, and a filed %+v", gap, reports[1].Ledgers)
		}
		for _, a := range report.Reconcile("c", reports).Accounts {
			if a.Meeting == reports[1].Ledgers[0].Meeting && a.State != report.Agreed {
				t.Errorf("b hung up %v after a dialled: %+v", gap, a)
			}
		}
	}
}

// No packet passes for 6 s. Meanwhile a and b hang up, c dials, and another device of a's dials. When c meets the first a at last, the second takes its place.
func TestAPartyThatIsReplacedWhileItSettlesWithANewcomerIsReconciled(t *testing.T) {
	for seed := range uint64(12) {
		w := newWorld(t, seed)
		w.lag = 40 * time.Millisecond
		in := w.gather(two...)
		w.loss = 1
		w.After(6100*time.Millisecond, func() { w.loss = 0 })
		w.After(400*time.Millisecond, func() { in[1].Hangup(w.now()) })
		w.After(600*time.Millisecond, func() { in[0].Hangup(w.now()) })
		w.run(1200 * time.Millisecond)
		c := w.dial("c", "c's")
		w.After(4700*time.Millisecond, func() { c.Hangup(w.now()) })
		w.run(800 * time.Millisecond)
		again := w.dial("a", "a's other")
		w.After(1600*time.Millisecond, func() { again.Hangup(w.now()) })
		for _, a := range report.Reconcile("c", w.filed(30*time.Second, in[0], in[1], c, again)).Accounts {
			if !a.Confirmed {
				t.Errorf("seed %d: %s>%s is %s", seed, a.From, a.To, a.State)
			}
		}
	}
}
