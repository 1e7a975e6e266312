package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
)

// wakeLeaderless has three sleep while two more join. They wake as two coordinators stop for a while.
func wakeLeaderless(w *world, lasting time.Duration) (sleepers []*device) {
	w.standby = w.newRelay("b", spareAddr)
	sleepers = w.gather("x", "y", "z")
	for _, d := range sleepers {
		d.off = true
	}
	w.run(7 * time.Second)
	w.gather("a", "b")
	w.run(10 * time.Second)
	for _, d := range sleepers {
		d.off = false
	}
	for k := range 2 {
		w.desks[k].down = true
		w.After(lasting, func() { w.reboot(k) })
	}
	return sleepers
}

// The sleepers still hear each other directly. One has lost its slot, and is dropped when the others meet its successor.
// A slot has come free, but only a leader can give it.
func TestSleepersKeepEachOtherWhileThereIsNoLeader(t *testing.T) {
	need.Time(t)
	need.FixOrLuck(t, "Z8d")
	for seed := uint64(0); seed < 6 && !t.Failed(); seed++ {
		w := newWorld(t, seed)
		w.direct = true
		sleepers := wakeLeaderless(w, 3*time.Second)
		woke := w.Now()
		w.devices[3].Hangup(w.now())
		w.run(9 * time.Second)
		in := slices.DeleteFunc(sleepers, func(d *device) bool { return d.Err() != nil })
		for _, d := range in {
			for _, o := range in {
				heard := d.heard[o.label]
				if i, _ := slices.BinarySearch(heard, woke); i < len(heard) && d.gap(o, heard[i]) > 1500*time.Millisecond {
					t.Errorf("seed %d: %s heard %s, and then lost it for %v", seed, d.label, o.label, d.gap(o, heard[i]))
				}
			}
		}
	}
}

func TestASleeperThatLostItsPlaceIsToldWithoutALeader(t *testing.T) {
	need.Time(t)
	need.FixOrLuck(t, "Z8e")
	w := newWorld(t, 1)
	sleepers := wakeLeaderless(w, 9*time.Second)
	w.run(5 * time.Second)
	if !slices.ContainsFunc(sleepers, func(d *device) bool { return d.Err() != nil }) {
		t.Error("five have been in the call for 5 s, and none has been told that it is full")
	}
}
