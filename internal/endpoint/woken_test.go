package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// wakeAsFive has three sleep while two more join, at desks that lose their disks. They restart again as the three wake.
// Of those who stay, it returns the longest that two took to hear each other, and the longest gap after that.
func wakeAsFive(w *world) (slowest, longest time.Duration) {
	w.standby = w.newRelay("b", spareAddr)
	sleepers := w.gather("x", "y", "z")
	for _, d := range sleepers {
		d.off = true
	}
	w.run(7 * time.Second)
	for k := range w.desks {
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
	for k := range w.desks {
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

// About one seed in forty fails, so this takes many. It begins with one that did, to save time.
func TestSleepersWhoWakeToAFullCallKeepEachOtherAndOnlyOneIsRefused(t *testing.T) {
	need.Time(t)
	need.Fix(t, "Z8b")
	for i := uint64(0); i < 300 && !t.Failed(); i++ {
		seed := (30 + i) % 300
		w := newWorld(t, seed)
		w.direct = seed%2 == 0
		_, gap := wakeAsFive(w)
		if in := slices.DeleteFunc(w.devices, func(d *device) bool { return d.Err() != nil }); gap > 1500*time.Millisecond || len(in) != 4 {
			t.Errorf("seed %d: %d are in the call, and two lost each other for %v", seed, len(in), gap)
		}
	}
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

// The relay that died may be the one that heard the holder last, so this cannot pass: see journal/bug-newcomer-waits-for-a-sleeper.md.
func TestANameThatHasLongBeenSilentIsFreeAtOnceThoughARelayHasDied(t *testing.T) {
	need.Time(t)
	need.Fix(t, "Z1b")
	w := newWorld(t, 1)
	w.standby = w.newRelay("b", spareAddr)
	w.gather("a")[0].off = true
	w.run(10 * time.Second)
	w.dead = spareAddr
	w.run(time.Second)
	next := w.dial("a", "another")
	if w.run(4 * time.Second); !next.Admitted() {
		t.Error("it has waited for 4 s")
	}
}

// Nobody who talks may be ended, so this cannot pass: see journal/bug-slots-that-clash-at-a-restart.md.
func TestGroupsThatBeganApartLeaveACallFourPartiesWithDifferentNames(t *testing.T) {
	need.Time(t)
	need.Fix(t, "Z6b")
	w := newWorld(t, 1)
	w.standby = w.newRelay("b", spareAddr)
	in := append(w.apart(0, four[:3]...), w.apart(1, "a", "y")...)
	w.heal()
	w.run(15 * time.Second)
	if !slices.ContainsFunc(in, func(d *device) bool { return d.Err() != nil }) {
		t.Error("five parties are in the call, two of them with one name")
	}
}

// A desk that knows nothing gives the sleeper's slot to another, who probes the relays from it until the other desks move it on.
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

// While b sleeps, others crash in its slot until its peers have forgotten its keys. The desks forget those others, so b keeps its place and its run.
func TestASleeperWhoseKeysWereForgottenMeetsItsPeersAgain(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(four...)
	b := in[1]
	b.off = true
	for i := range 6 {
		w.run(6 * time.Second)
		guest := w.dial(fmt.Sprint("e", i), "e's")
		w.run(2 * time.Second)
		guest.off = true
	}
	for k := range w.desks {
		w.restart(k)
	}
	w.run(6 * time.Second)
	b.off = false
	w.run(10 * time.Second)
	w.talk(w.Now()-time.Second, in...)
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
