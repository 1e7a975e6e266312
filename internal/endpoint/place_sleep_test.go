package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// wakeAsFive has three sleep while two more join, at registrars that lose their disks. They restart again as the three wake.
// Of those who stay, it returns the longest that two took to hear each other, and the longest gap after that.
func wakeAsFive(w *world) (slowest, longest time.Duration) {
	w.standby = w.newRelay("b", spareAddr)
	sleepers := w.gather("x", "y", "z")
	for _, d := range sleepers {
		d.off = true
	}
	w.run(7 * time.Second)
	for k := range w.registrars {
		if w.rand.IntN(3) > 0 {
			w.restart(k)
		}
	}
	all := append(w.gather("a", "b"), sleepers...)
	w.run(10 * time.Second)
	woke := w.Now()
	for _, d := range sleepers {
		d.off = false
	}
	for k := range w.registrars {
		w.After(time.Duration(w.rand.IntN(600))*time.Millisecond, func() { w.reboot(k) })
	}
	w.run(9 * time.Second)
	all = slices.DeleteFunc(all, func(d *device) bool { return d.Err() != nil })
	for _, d := range all {
		for _, o := range all {
			heard := d.heard[o.label]
			if i := slices.IndexFunc(heard, func(at time.Duration) bool { return at > woke }); i >= 0 {
				longest, slowest = max(longest, d.gap(o, heard[i])), max(slowest, heard[i]-woke)
			} else if o != d {
				slowest = time.Hour
			}
		}
	}
	return slowest, longest
}

func TestSleepersWhoWakeToAFullCallMeetSoon(t *testing.T) {
	need.Time(t)
	eachSeed(t, 20, func(w *world) {
		if slowest, _ := wakeAsFive(w); slowest > 5*time.Second {
			w.t.Errorf("two took %v to meet", slowest)
		}
		a, b, woke := w.devices[3], w.devices[4], w.Now()-9*time.Second
		if gap := max(a.gap(b, woke), b.gap(a, woke)); gap > 500*time.Millisecond {
			w.t.Errorf("the two who were talking lost each other for %v", gap)
		}
	})
}

// A sleeper that has lost its place can have another only from a leader. So the time without one, which is 1.5 s at the least, does not count.
func TestSleepersWhoWakeToAFullCallKeepEachOtherAndOnlyOneIsRefused(t *testing.T) {
	need.Time(t)
	eachSeed(t, 300, func(w *world) {
		if t.Failed() {
			return
		}
		var leaderless []time.Duration
		var look func()
		look = func() {
			if !w.group.Serves(member{w, 0}) {
				leaderless = append(leaderless, w.Now())
			}
			w.After(tick, look)
		}
		look()
		wakeAsFive(w)
		a, b := w.devices[3], w.devices[4]
		in, woke := slices.DeleteFunc(w.devices, func(d *device) bool { return d.Err() != nil }), w.Now()-9*time.Second
		if len(in) != 4 {
			w.t.Errorf("%d are in the call", len(in))
		}
		if gap := max(a.gap(b, woke), b.gap(a, woke)); gap > 1500*time.Millisecond {
			w.t.Errorf("the two who were talking, and need no leader, lost each other for %v", gap)
		}
		for _, d := range in {
			for _, o := range in {
				heard := append(slices.Clone(d.heard[o.label]), w.Now())
				for i, from := range heard[:len(heard)-1] {
					first, _ := slices.BinarySearch(leaderless, from)
					last, _ := slices.BinarySearch(leaderless, heard[i+1])
					if gap := heard[i+1] - from - time.Duration(last-first)*tick; from > woke && gap > 1000*time.Millisecond {
						w.t.Errorf("%s lost %s for %v while there was a leader", d.label, o.label, gap)
					}
				}
			}
		}
	})
}

func TestARelayThatHasDiedOrStartedHoldsUpANameForOnlyFiveSeconds(t *testing.T) {
	need.Time(t)
	for _, dies := range []bool{true, false} {
		w := newWorld(t, 1)
		w.standby = w.newRelay("b", spareAddr)
		w.gather("a")[0].off = true
		if w.run(10 * time.Second); dies {
			w.dead = spareAddr
		} else {
			w.standby = w.newRelay("b", spareAddr)
		}
		w.run(3 * time.Second)
		next := w.dial("a", "another")
		if w.run(3500 * time.Millisecond); !next.Admitted() {
			t.Errorf("it has waited for 3.5 s, with a relay that died: %v", dies)
		}
	}
}

// A registrar that knows nothing gives the sleeper's slot to another, who probes the relays from it until the other registrars move it on.
func TestOneWhoPassesThroughASleepersSlotDoesNotHideItsSilence(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	sleeper := w.gather("a")[0]
	sleeper.off = true
	w.run(8 * time.Second)
	b := w.dial("b", "b's")
	b.Welcome(w.now(), w.blindGrant(b.who, b.Hello(), sleeper.slot()))
	w.run(500 * time.Millisecond)
	a := w.dial("a", "another")
	if w.run(5 * time.Second); len(a.heard[b.label]) == 0 {
		t.Error("they have not met in 5 s")
	}
}

// forget has others crash in a sleeper's slot until its peers have forgotten its keys. The registrars forget those others, so it keeps its place and its run.
func (w *world) forget() {
	for i := range 6 {
		w.run(6 * time.Second)
		guest := w.dial(fmt.Sprint("e", i), "e's")
		w.run(2 * time.Second)
		guest.off = true
	}
	for k := range w.registrars {
		w.restart(k)
	}
	w.run(6 * time.Second)
}

func TestASleeperWhoseKeysWereForgottenMeetsItsPeersAgain(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(four...)
	b := in[1]
	b.off = true
	w.forget()
	b.off = false
	w.run(10 * time.Second)
	w.talk(w.Now()-time.Second, in...)
}

// The same, but as b wakes it reads the packets that were waiting in its socket.
func TestOldPacketsInItsSocketKeepNoSleeperFromPeersThatForgotIt(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	w.direct = true
	in := w.gather(two...)
	a, b := in[0], in[1]
	var waiting []wire.Datagram
	b.off, w.tap = true, func(from *device, d wire.Datagram) {
		if d.Addr == b.addr && len(waiting) < 20 {
			waiting = append(waiting, wire.Datagram{Network: "net", Addr: from.addr, Data: slices.Clone(d.Data)})
		}
	}
	for i := range 5 {
		w.run(7 * time.Second)
		visitor := w.dial("b", "another")
		if w.run(2 * time.Second); i == 4 {
			visitor.Hangup(visitor.now())
			w.run(2 * time.Second)
		}
		visitor.off = true
	}
	b.off = false
	for _, d := range waiting {
		b.Receive(b.now(), d)
		b.poll()
	}
	w.run(5 * time.Second)
	if w.talk(w.Now()-time.Second, a, b); len(waiting) == 0 {
		t.Error("the test shows nothing")
	}
}

// Twice, a sleeps while another device uses its name and hangs up. Its microphone and camera had started late.
func TestAStayThatComesBackAfterANamesakeAsksAgainWhereItsLedgerStarts(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	a := w.dial("a", "a's")
	a.slow = true
	w.run(2 * time.Second)
	a.slow = false
	w.run(2 * time.Second)
	b := w.gather("b")[0]
	for range 2 {
		a.off = true
		w.run(7 * time.Second)
		visitor := w.dial("a", "another")
		w.run(7 * time.Second)
		visitor.Hangup(visitor.now())
		w.run(3 * time.Second)
		a.off = false
		w.run(9 * time.Second)
	}
	shared := len(a.captured) - a.ticksBy(4*time.Second)
	a.Hangup(a.now())
	b.Hangup(b.now())
	c, counted := report.Reconcile("c", w.filed(25*time.Second, w.devices...)), 0
	for _, l := range c.Accounts {
		if l.From == "a" && l.Kind == "audio" && l.Meeting == eventsOf[event.Ledger](a)[0].Meeting {
			counted += l.Captured
		}
	}
	if !c.Reconciled || counted < shared {
		t.Errorf("%d of %d frames are counted, in %+v", counted, shared, c.Accounts)
	}
}

// statesOf returns what a device was told of a party's state, from some event on.
func statesOf(d *device, party string, from int) (all []event.State) {
	for _, e := range d.events[from:] {
		if e, ok := e.(event.StateChange); ok && e.Party == party {
			all = append(all, e.State)
		}
	}
	return all
}

// While a sleeps, another device uses its name and hangs up.
func TestAMutedPartyIsStillMutedWhenItComesBackAfterANamesake(t *testing.T) {
	need.Time(t)
	w, muted := newWorld(t, 1), event.State{Muted: true, CameraOff: true}
	in := w.gather(two...)
	a, b := in[0], in[1]
	a.SetState(a.now(), muted)
	w.run(time.Second)
	a.off = true
	w.run(7 * time.Second)
	visitor := w.dial("a", "another")
	w.run(7 * time.Second)
	visitor.Hangup(visitor.now())
	w.run(3 * time.Second)
	from := len(b.events)
	a.off = false
	w.run(15 * time.Second)
	if roster, told := b.Roster(), statesOf(b, "a", from); len(roster) != 1 || roster[0].State != muted || !slices.Equal(told, []event.State{muted}) {
		t.Errorf("b has %+v, and was told %+v", roster, told)
	}
}

// b's peers forget its keys as it sleeps, so it shakes hands with them again. One of them has unmuted meanwhile.
func TestANewHandshakeTellsOnlyOfStatesThatChanged(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(four...)
	for _, d := range in {
		d.SetState(d.now(), event.State{Muted: true})
	}
	w.run(time.Second)
	b := in[1]
	from := len(b.events)
	b.off = true
	in[2].SetState(in[2].now(), event.State{})
	w.forget()
	b.off = false
	w.run(10 * time.Second)
	if same, changed := statesOf(b, "a", from), statesOf(b, "c", from); len(same) != 0 || !slices.Equal(changed, []event.State{{}}) {
		t.Errorf("b was told %+v of a, which stayed muted, and %+v of c, which did not", same, changed)
	}
}

// An eavesdropper has kept the packets with which two met, and plays them again while one is silent.
func TestOldGreetingsBeginNoHandshakeWithASilentPeer(t *testing.T) {
	need.Time(t)
	for silent := range 2 {
		w := newWorld(t, 1)
		tape := map[*device][][]byte{}
		w.tap = func(from *device, d wire.Datagram) {
			if wire.Type(d.Data[0]) == wire.Presence && d.Addr == relayAddr {
				tape[from] = append(tape[from], slices.Clone(d.Data))
			}
		}
		in := w.gather(two...)
		a, b := in[1-silent], in[silent]
		w.tap, b.off = nil, true
		w.run(6 * time.Second)
		replayed := a.Drops()["replayed"]
		for _, packet := range tape[b] {
			w.carry(relayAddr, a.addr, packet)
		}
		if w.run(time.Second); a.Drops()["replayed"]-replayed != len(tape[b]) {
			t.Errorf("of %d, it dropped %v", len(tape[b]), a.Drops())
		}
		b.off = false
		w.run(2 * time.Second)
		w.talk(w.Now()-time.Second, in...)
	}
}
