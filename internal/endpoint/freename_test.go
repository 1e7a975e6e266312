package endpoint_test

import (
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
