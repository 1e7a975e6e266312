package endpoint_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// The other relay started after the holder had joined, so it has never heard a probe of that one's.
func TestANameIsKeptForFiveSecondsThoughTheOnlyRelayThatHeardItDies(t *testing.T) {
	need.Time(t)
	eachSeed(t, 20, func(w *world) {
		holder := w.gather("a")[0]
		w.run(3 * time.Second)
		w.standby = w.newRelay("b", spareAddr)
		w.run(time.Duration(6000+w.rand.IntN(4000)) * time.Millisecond)
		holder.off, w.dead = true, relayAddr
		since, next := w.Now(), w.dial("a", "another")
		for !next.Admitted() && w.Now() < since+10*time.Second {
			w.run(tick)
		}
		if silent := w.Now() - since; silent < meet.FreeAfter || silent > 7*time.Second {
			w.t.Errorf("the name was free after %v of silence", silent)
		}
	})
}

// The living relay has heard nothing of the holder for 10 s, whether it sleeps or is cut off from that one. Only the relay that dies could tell which.
// So the name is free 5 s after the report that never came, with the living relay's next.
func TestANameIsFreeFiveSecondsAfterTheDeathOfARelayThatMayHaveHeardIt(t *testing.T) {
	need.Time(t)
	eachSeed(t, 20, func(w *world) {
		w.standby = w.newRelay("b", spareAddr)
		holder := w.gather("a")[0]
		w.run(6 * time.Second)
		holder.off, w.drops = w.rand.IntN(2) == 0, func(to netip.AddrPort, _ int) bool { return to == spareAddr }
		w.run(time.Duration(10_000+w.rand.IntN(2000)) * time.Millisecond)
		holder.off, w.dead, w.drops = true, relayAddr, nil
		died := w.Now()
		w.run(time.Duration(w.rand.IntN(3000)) * time.Millisecond)
		for next := w.dial("a", "another"); !next.Admitted() && w.Now() < died+10*time.Second; {
			w.run(tick)
		}
		if after := w.Now() - died; after < meet.FreeAfter || after > 6300*time.Millisecond {
			w.t.Errorf("the name was free %v after the relay died", after)
		}
	})
}

func TestANameIsKeptForFiveSecondsThoughTheCoordinatorsRestartAsItsRelayDies(t *testing.T) {
	need.Time(t)
	eachSeed(t, 10, func(w *world) {
		w.standby = w.newRelay("b", spareAddr)
		w.drops = func(to netip.AddrPort, _ int) bool { return to == spareAddr }
		holder := w.gather("a")[0]
		w.run(time.Duration(10_000+w.rand.IntN(2000)) * time.Millisecond)
		holder.off, w.dead, w.drops = true, relayAddr, nil
		for k := range w.desks {
			w.reboot(k)
			w.desks[k].Expect([]string{"a", "b"}, false)
		}
		died := w.Now()
		for next := w.dial("a", "another"); !next.Admitted() && w.Now() < died+20*time.Second; {
			w.run(tick)
		}
		if after := w.Now() - died; after < meet.FreeAfter || after > 10*time.Second {
			w.t.Errorf("the name was free after %v of silence", after)
		}
	})
}

// It waits over 5 s for a sleeper's name, and hangs up soon after it has met the other party.
func TestAPartyThatGotItsPlaceLateAndHasMetAnotherDoesNotLinger(t *testing.T) {
	need.Time(t)
	eachSeed(t, 10, func(w *world) {
		w.gather(two...)[1].off = true
		laptop := w.dial("b", "laptop")
		for asked := w.Now(); !laptop.Admitted() && w.Now() < asked+10*time.Second; {
			w.run(tick)
		}
		w.run(3 * time.Second)
		laptop.Hangup(w.now())
		if w.filed(3*time.Second, laptop)[0].Party == "" {
			w.t.Error("3 s after its hang-up it has no report, and so holds its name")
		}
	})
}
