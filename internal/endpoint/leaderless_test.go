package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/rare"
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
		w.registrars[k].down = true
		w.After(lasting, func() { w.reboot(k) })
	}
	return sleepers
}

// The sleepers still hear each other directly. One has lost its slot, and is dropped when the others meet its successor.
// A slot has come free, but only a leader can give it.
func TestSleepersKeepEachOtherWhileThereIsNoLeader(t *testing.T) {
	rare.Bug(t, "Z8d", 40, func(t *testing.T, seed uint64) rare.Reading {
		w := newWorld(t, seed-1)
		w.direct = true
		sleepers := wakeLeaderless(w, 3*time.Second)
		woke := w.Now()
		w.devices[3].Hangup(w.now())
		w.run(9 * time.Second)
		in := slices.DeleteFunc(sleepers, func(d *device) bool { return d.Err() != nil })
		var gap time.Duration
		for _, d := range in {
			for _, o := range in {
				heard := d.heard[o.label]
				if i, _ := slices.BinarySearch(heard, woke); i < len(heard) {
					gap = max(gap, d.gap(o, heard[i]))
				}
			}
		}
		return rare.AtMost("the longest that one lost another that it had heard, in seconds,", gap.Seconds(), 1.5)
	})
}

func TestASleeperThatLostItsPlaceIsToldWithoutALeader(t *testing.T) {
	rare.Bug(t, "Z8e", 20, func(t *testing.T, seed uint64) rare.Reading {
		w := newWorld(t, seed)
		sleepers := wakeLeaderless(w, 9*time.Second)
		woke := w.Now()
		for !slices.ContainsFunc(sleepers, func(d *device) bool { return d.Err() != nil }) {
			if w.run(tick); w.Now() > woke+15*time.Second {
				t.Fatal("nobody has been told, 6 s after the coordinators came back")
			}
		}
		return rare.AtMost("the wait until one of five is told that the call is full, in seconds,", (w.Now() - woke).Seconds(), 5)
	})
}
