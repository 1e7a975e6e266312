package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/relay"
)

// The other party reaches a relay and every coordinator, which is all that the promise of 2 s asks.
func TestARemovalThatNoRelayPassesOnTakesTwoSeconds(t *testing.T) {
	w := newWorld(t, 1)
	w.direct, w.unnotified = true, true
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
	w.direct, w.unnotified, w.lying = true, true, true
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
	w.direct, w.unnotified, w.lying, w.standby = false, true, true, w.newRelay("b", spareAddr)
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
func TestAPartyIsListedAsUntoldJustAfterTheLastHonestRelayIsLost(t *testing.T) {
	w := newWorld(t, 1)
	w.direct, w.unnotified, w.lying, w.standby = true, true, true, w.newRelay("b", spareAddr)
	w.run(time.Second)
	in := w.gather(two...)
	w.run(2 * meet.MaxWait)
	w.dead, in[0].deaf = spareAddr, true
	w.remove("a")
	since := w.Now()
	w.run(4 * time.Second)
	w.toldOrListed(since, in[0], in[1])
}

func TestAPartyIsListedAsUntoldWhileTwoStolenRelaysWithholdARemoval(t *testing.T) {
	w := newWorld(t, 1)
	w.direct, w.unnotified, w.lying, w.standby = true, true, true, w.newRelay("b", spareAddr)
	w.run(time.Second)
	in := w.gather(two...)
	w.run(2 * meet.MaxWait)
	in[0].deaf = true
	w.remove("a")
	since := w.Now()
	w.run(4 * time.Second)
	w.toldOrListed(since, in[0], in[1])
}

// toldOrListed checks that no registrar passes a party off as told while it still talks to one that was removed, and that all do once it has checked in.
func (w *world) toldOrListed(since time.Duration, gone, d *device) {
	need.Time(w.t)
	stay := roster.Stay{Holder: meet.HolderOf(d.who.Party, d.Hello().Device), Number: d.Hello().Stay}
	untold := func(n *node) bool { return n.Untold("c", stay) }
	if gone.gap(d, since) > 2*time.Second {
		w.t.Error("the test shows nothing")
	}
	for slices.ContainsFunc(w.registrars[:], untold) {
		if w.Now() > since+meet.CheckInEvery+5*time.Second {
			w.t.Fatal("it is never told")
		}
		if len(d.Roster()) > 0 && slices.ContainsFunc(w.registrars[:], func(n *node) bool { return !untold(n) }) {
			w.t.Fatal("a desk says that it has been told, and it still talks to the other")
		}
		w.run(tick)
	}
	told := w.Now()
	if w.run(time.Second); gone.gap(d, told) < time.Second-smooth {
		w.t.Error("it has been told, and is still heard")
	}
}

// Its client was changed to file early, and heeds no coordinator.
func TestAPartyThatFilesItsReportAndTalksOnIsDropped(t *testing.T) {
	eachSeed(t, 4, func(w *world) {
		in := w.gather(three...)
		in[0].deaf = true
		id := w.registrars[0].Roster().Call("c").Named("a").ReportID("c")
		since := w.Now()
		w.group.Propose(member{w, 0}, []roster.Entry{{Filed: id}})
		w.run(8 * time.Second)
		dropped := w.Now()
		w.run(4 * time.Second)
		for _, d := range in[1:] {
			if d.gap(in[0], dropped) < 4*time.Second || in[0].gap(d, dropped) < 4*time.Second || len(d.Roster()) != 1 {
				w.t.Errorf("it is still in the call with %s", d.label)
			}
		}
		w.talk(since, in[1:]...)
	})
}

// The relay goes on running, and gives no sign of it. The parties' next check-in is minutes away.
func TestACallLeavesARevokedRelayWithoutWaitingForACheckIn(t *testing.T) {
	w := newWorld(t, 1)
	w.standby = w.newRelay("b", spareAddr)
	w.run(time.Second)
	in := w.gather(two...)
	w.run(2 * meet.MaxWait)
	stolen := map[bool]*relay.Relay{true: w.relay, false: w.standby}[w.busiest(in[0])]
	since := w.Now()
	w.revoked = []string{stolen.Entry().ID}
	for _, n := range w.registrars {
		n.Revoke(w.now(), w.revoked[0])
	}
	w.run(20 * time.Second)
	if w.keptWithin(1500*time.Millisecond, since, in...); stolen.Load().Calls > 0 {
		t.Error("the call is still at the relay")
	}
}
