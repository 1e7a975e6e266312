package endpoint_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/rare"
)

// The five seconds are counted from when its holder fell silent, which only the relays know.
func TestANameThatHasLongBeenSilentIsFreeAtOnce(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	for _, d := range w.gather("a", "y") {
		d.off = true
	}
	w.run(7 * time.Second)
	a, b := w.dial("a", "a's other"), w.dial("b", "b's")
	if w.run(5 * time.Second); len(a.heard[b.label]) == 0 {
		t.Error("they have not met in 5 s, though the name had been silent for 7 s when they dialled")
	}
}

// Nobody else is awake to vouch for the holder. The relay that it used may die as it falls silent, or start again.
func TestTheRelaysFreeNoNameBeforeFiveSecondsOfSilence(t *testing.T) {
	need.Time(t)
	eachSeed(t, 60, func(w *world) {
		w.standby, w.loss = w.newRelay("b", spareAddr), float64(w.rand.IntN(3))/50
		in := w.gather(two[:1+w.rand.IntN(2)]...)
		w.run(time.Duration(5000+w.rand.IntN(20_000)) * time.Millisecond)
		for _, d := range in {
			d.off = true
		}
		since, trouble := w.Now(), w.rand.IntN(4)
		if trouble == 0 {
			w.dead = relayAddr
		} else if trouble == 1 {
			w.relay = w.newRelay("a", relayAddr)
		}
		w.run(time.Duration(w.rand.IntN(9000)) * time.Millisecond)
		asked, next := w.Now(), w.dial("a", "another")
		for !next.Admitted() && w.Now() < asked+10*time.Second {
			w.run(tick)
		}
		if silent := w.Now() - since; silent < meet.FreeAfter || trouble > 0 && w.Now() > max(since+9*time.Second, asked+2500*time.Millisecond) {
			w.t.Errorf("it asked after %v of silence, and had the name after %v", asked-since, silent)
		}
	})
}

// While y sleeps, another device takes the name of its peer.
func TestASleeperGivesAVerdictOnEachFrameOfANameThatRejoinedMeanwhile(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather("a", "y")
	in[0].off, in[1].off = true, true
	w.run(7 * time.Second)
	a, b, y := w.dial("a", "a's other"), w.dial("b", "b's"), in[1]
	w.run(8 * time.Second)
	w.talk(w.Now()-time.Second, a, b)
	owed := len(a.captured)
	w.run(4 * time.Second)
	y.off = false
	w.run(9 * time.Second)
	w.talk(w.Now()-time.Second, a, b, y)
	for _, d := range []*device{a, b, y} {
		d.Hangup(w.now())
	}
	for _, l := range w.filed(25*time.Second, y)[0].Ledgers {
		if l.From == "a" && int(l.First) > owed {
			t.Errorf("both were in the call from frame %d, and y has %+v", owed, l)
		}
	}
}

// Three reach only one registrar, and two only another, of whom one has a name of the three.
func TestGroupsThatDialAtDifferentRegistrarsMakeOneCallWithNoNameTwice(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	w.standby = w.newRelay("b", spareAddr)
	first, later := w.apart(0, three...), w.apart(1, "a", "y")
	w.heal()
	w.run(15 * time.Second)
	if later[0].Admitted() || later[0].Err() == nil {
		t.Error("the second device was not refused")
	}
	w.talk(w.Now()-time.Second, append(first, later[1])...)
}

// Nobody dials again.
func TestPairsThatBeganApartJoinUpByThemselves(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	w.standby = w.newRelay("b", spareAddr)
	in := append(w.apart(0, two...), w.apart(1, "c", "d")...)
	w.heal()
	w.run(20 * time.Second)
	w.talk(w.Now()-time.Second, in...)
}

// The registrars have just restarted. Each party's pauses between tries bring it to one after about 2 s, and to the others 1.5 s later.
func TestFourWhoDialAsTheRegistrarsRestartMeetWithinFiveSeconds(t *testing.T) {
	rare.Bug(t, "", 600, func(t *testing.T, seed uint64) rare.Reading {
		w := newWorld(t, seed-1)
		w.standby, w.loss = w.newRelay("b", spareAddr), 0.04
		for i, name := range four {
			d := w.dial(name, name+"'s")
			for k := range d.cut {
				d.cut[k] = true
				w.After(time.Duration(2000+w.rand.IntN(700)+1500*min(1, (i+k)%3))*time.Millisecond, func() { d.cut[k] = false })
			}
		}
		w.run(5 * time.Second)
		fewest := 3
		for _, d := range w.devices {
			fewest = min(fewest, len(d.heard))
		}
		return rare.AtLeast("the fewest others that a party has heard", float64(fewest), 3)
	})
}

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
		for k := range w.registrars {
			w.reboot(k)
			w.registrars[k].Expect([]string{"a", "b"}, false)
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

// Only a leader can say that a name is not to be had back. The coordinators are down as the sleeper wakes, so it has backed off by the time that there is one.
func TestASleeperIsToldThatItLostItsNameSoonAfterThereIsALeader(t *testing.T) {
	need.Time(t)
	eachSeed(t, 20, func(w *world) {
		sleeper := w.gather("a")[0]
		sleeper.off = true
		w.run(7 * time.Second)
		w.dial("a", "another")
		w.gather("b")
		w.run(2 * time.Second)
		for _, n := range w.registrars {
			n.down = true
		}
		sleeper.off = false
		w.run(time.Duration(200+w.rand.IntN(8000)) * time.Millisecond)
		for k := range w.registrars {
			w.reboot(k)
		}
		for !w.group.Serves(member{w, 0}) {
			w.run(tick)
		}
		led := w.Now()
		for sleeper.Err() == nil && w.Now() < led+10*time.Second {
			w.run(tick)
		}
		if after := w.Now() - led; after > 3*time.Second {
			w.t.Errorf("it was told %v after there was a leader", after)
		}
	})
}
