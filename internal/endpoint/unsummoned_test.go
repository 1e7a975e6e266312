package endpoint_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// The other party reaches a relay and every coordinator, which is all that the promise of 2 s asks.
func TestARemovalThatNoRelayPassesOnTakesTwoSeconds(t *testing.T) {
	w := newWorld(t, 1)
	w.direct, w.unsummoned = true, true
	in := w.gather(two...)
	w.run(2 * meet.MaxWait) // until no Hello is being held
	in[0].deaf = true
	w.remove("a")
	since := w.Now()
	w.run(4 * time.Second)
	w.shutOut(since, in[0], in[1])
}

func TestARemovalThatAStolenRelayWithholdsTakesTwoSeconds(t *testing.T) {
	w := newWorld(t, 1)
	w.direct, w.unsummoned, w.lying = true, true, true
	in := w.gather(two...)
	w.run(2 * meet.MaxWait)
	in[0].deaf = true
	w.remove("a")
	since := w.Now()
	w.run(4 * time.Second)
	w.shutOut(since, in[0], in[1])
}

// Many calls probe a relay for each that it carries.
func TestOnlyThePartiesOfARelayThatIsCutOffWaitAtTheCoordinators(t *testing.T) {
	waited := 0
	for i := range 2 {
		w := newWorld(t, 1)
		w.direct, w.standby = false, w.newRelay("b", spareAddr)
		w.run(time.Second)
		in := w.gather(two...)
		w.run(8 * time.Second)
		if in[0].Hello().Wait {
			t.Fatal("a party waits though both relays are sound")
		}
		if i == 0 {
			w.cutOff = w.relay
		} else {
			w.cutOff = w.standby
		}
		if w.run(5 * time.Second); in[0].Hello().Wait {
			waited++
		}
	}
	if waited != 1 {
		t.Errorf("it waited for %d of its two relays, and only one is its home", waited)
	}
}

// The second relay is lost, and all that the first has to say is that there is no news.
func TestARemovalTakesTwoSecondsWhenOnlyAStolenRelayIsLeft(t *testing.T) {
	w := newWorld(t, 1)
	w.direct, w.unsummoned, w.lying, w.standby = false, true, true, w.newRelay("b", spareAddr)
	w.run(time.Second)
	in := w.gather(two...)
	w.run(2 * meet.MaxWait)
	w.dead = spareAddr
	w.run(10 * time.Second)
	in[0].deaf = true
	w.remove("a")
	since := w.Now()
	w.run(4 * time.Second)
	w.shutOut(since, in[0], in[1])
}

// Here and below, as in all this world, the coordinators have no room for a watch, and parties cannot watch by UDP, as pages cannot.
func TestARemovalTakesTwoSecondsJustAfterTheLastHonestRelayIsLost(t *testing.T) {
	need.Fix(t, "V1")
	w := newWorld(t, 1)
	w.direct, w.unsummoned, w.lying, w.standby = true, true, true, w.newRelay("b", spareAddr)
	w.run(time.Second)
	in := w.gather(two...)
	w.run(2 * meet.MaxWait)
	w.dead, in[0].deaf = spareAddr, true
	w.remove("a")
	since := w.Now()
	w.run(4 * time.Second)
	w.shutOut(since, in[0], in[1])
}

func TestARemovalThatTwoStolenRelaysWithholdTakesTwoSeconds(t *testing.T) {
	need.Fix(t, "V1")
	w := newWorld(t, 1)
	w.direct, w.unsummoned, w.lying, w.standby = true, true, true, w.newRelay("b", spareAddr)
	w.run(time.Second)
	in := w.gather(two...)
	w.run(2 * meet.MaxWait)
	in[0].deaf = true
	w.remove("a")
	since := w.Now()
	w.run(4 * time.Second)
	w.shutOut(since, in[0], in[1])
}
