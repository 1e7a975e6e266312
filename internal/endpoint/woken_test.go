package endpoint_test

import (
	"slices"
	"testing"
	"time"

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

func TestSleepersWhoWakeToAFullCallMeetSoonAndKeepEachOther(t *testing.T) {
	need.Time(t)
	need.Fix(t, "Z8")
	for seed := range uint64(20) {
		w := newWorld(t, seed)
		w.direct = seed%2 == 0
		if slowest, gap := wakeAsFive(w); slowest > 5*time.Second || gap > 1500*time.Millisecond {
			t.Errorf("seed %d: two took %v to meet, and two lost each other for %v", seed, slowest, gap)
			return
		}
	}
}

// The relay that died may be the one that heard the holder last, so the coordinators count the silence from when they are asked.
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
