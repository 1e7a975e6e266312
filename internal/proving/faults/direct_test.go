package faults_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// groupWithOneRelay is three who are 50 ms apart directly, and 40 ms and twice toRelay by their only relay.
func groupWithOneRelay(upKbps int, toRelay time.Duration) string {
	parties, core := "parties:\n", "core:\n"
	for i := range 3 {
		parties += fmt.Sprintf("  - {id: p%d, region: eu, networks: [{name: n, up: {kbps: %d, delay: 20ms}, down: {kbps: 6000, delay: 20ms}}]}\n", i, upKbps)
		core += fmt.Sprintf("  - {between: [p%d, a], link: {delay: %v}}\n", i, toRelay)
	}
	return "name: one-relay\nduration: 20s\nrelays: [{id: a, region: eu, capacity: 10}]\n" + parties + core
}

var streamsOfThree = [][2]string{{"p0", "p1"}, {"p0", "p2"}, {"p1", "p0"}, {"p1", "p2"}, {"p2", "p0"}, {"p2", "p1"}}

func allSeeEachOther(t *testing.T, call *simtest.Call, from, to time.Duration) {
	for _, ends := range streamsOfThree {
		if gap := call.Played(ends[0], ends[1]).Between(from, to).LongestGap(); gap > 1500*time.Millisecond {
			t.Errorf("%s saw nothing of %s for %v", ends[1], ends[0], gap)
		}
	}
}

// At the first distance only a small frame is in time by the relay.
func TestAGroupsPicturesGoDirectWhenItsRelayIsTooFar(t *testing.T) {
	need.Time(t)
	for _, c := range []struct {
		upKbps  int
		toRelay time.Duration
	}{{900, 165 * time.Millisecond}, {900, 200 * time.Millisecond}, {4000, 300 * time.Millisecond}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			call := simtest.Start(t, groupWithOneRelay(c.upKbps, c.toRelay))
			call.Run(12 * time.Second)
			allSeeEachOther(t, call, 5*time.Second, 12*time.Second)
		})
	}
}

// The uplink has room for two small pictures. Each direct path is limited by the other's queue, and must not pay for its bytes too.
func TestDirectPathsThatShareAThinUplinkAllCarryAPicture(t *testing.T) {
	need.Time(t)
	for seed := range uint64(6) {
		call := simtest.StartWith(t, simtest.Load(t, groupWithOneRelay(700, 200*time.Millisecond)), sim.Options{Seed: seed + 1})
		call.Run(12 * time.Second)
		allSeeEachOther(t, call, 5*time.Second, 12*time.Second)
	}
}

// The path that is sent less must not take the other's queue for its own.
func TestOneDirectPathNeverStarvesAnother(t *testing.T) {
	need.Time(t)
	call := simtest.StartWith(t, simtest.Load(t, groupWithOneRelay(900, 200*time.Millisecond)), sim.Options{Seed: 113})
	call.Run(12 * time.Second)
	allSeeEachOther(t, call, 5*time.Second, 12*time.Second)
}

func TestNoDirectPathIsStarvedLaterInTheCall(t *testing.T) {
	need.Time(t)
	s := simtest.Load(t, groupWithOneRelay(900, 200*time.Millisecond))
	s.Duration = 40 * time.Second
	call := simtest.StartWith(t, s, sim.Options{Seed: 2})
	call.Run(s.Duration)
	allSeeEachOther(t, call, 5*time.Second, s.Duration-time.Second)
}

// With a bucket like the kernel's, the first upload of each packet passes at once and the second waits.
func TestDirectPathsShareAShapedUplinkWithoutStoppingPictureOrSound(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for seed := range uint64(4) {
		s := simtest.Load(t, groupWithOneRelay(700+200*int(seed%2), 200*time.Millisecond))
		s.Duration = 30 * time.Second
		call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1, BucketBytes: 1600})
		call.Run(s.Duration)
		allSeeEachOther(t, call, 5*time.Second, s.Duration-time.Second)
		if heard := call.Heard("p0", "p2").Between(5*time.Second, s.Duration-time.Second).PerSecond(); heard < 48 {
			t.Errorf("seed %d: %.1f frames of sound a second", seed+1, heard)
		}
	}
}

// Each has been heard by the relay, but no path by it has opened yet.
func TestAGroupGoesDirectWhenItsOnlyRelayDiesAsTheyMeet(t *testing.T) {
	need.Time(t)
	for toRelay, at := range map[time.Duration]time.Duration{10: 300, 50: 500, 150: 1100} {
		t.Run(fmt.Sprint(toRelay*time.Millisecond), func(t *testing.T) {
			t.Parallel()
			call := simtest.Start(t, groupWithOneRelay(1500, toRelay*time.Millisecond))
			call.Run(at * time.Millisecond)
			call.Kill("a")
			call.Run(8 * time.Second)
			allSeeEachOther(t, call, 2*time.Second, 8*time.Second)
		})
	}
}

func TestAGroupGoesDirectSoonWhenItsOnlyRelayBecomesTooFar(t *testing.T) {
	need.Time(t)
	call := simtest.Start(t, groupWithOneRelay(2500, 10*time.Millisecond))
	call.Run(6 * time.Second)
	call.Do(scenario.Event{Do: scenario.Degrade, Target: "a", Delay: 600 * time.Millisecond})
	call.Run(6 * time.Second)
	allSeeEachOther(t, call, 5*time.Second, 12*time.Second)
}

// One of the three only watches, and so sends no media to be timed.
func TestAGroupGoesDirectOnlyWhileItsRelayIsTooFar(t *testing.T) {
	need.Time(t)
	s := simtest.Load(t, groupWithOneRelay(2500, 10*time.Millisecond))
	s.Parties[2].Send = false
	call := simtest.StartWith(t, s, sim.Options{})
	call.Run(4 * time.Second)
	call.Do(scenario.Event{Do: scenario.Degrade, Target: "a", Delay: 500 * time.Millisecond})
	call.Run(8 * time.Second)
	call.Do(scenario.Event{Do: scenario.Heal, Target: "a"})
	call.Run(8 * time.Second)
	for _, ends := range [][2]string{{"p0", "p1"}, {"p0", "p2"}, {"p1", "p0"}, {"p1", "p2"}} {
		seen := call.Played(ends[0], ends[1])
		if gap := seen.LongestGap(); gap > 1500*time.Millisecond {
			t.Errorf("%s saw nothing of %s for %v", ends[1], ends[0], gap)
		}
		if kbps := seen.Between(18*time.Second, 20*time.Second).Kbps(); kbps < 1200 {
			t.Errorf("%s got %.0f kbit/s from %s after the healing, where one upload has room for over 1,200", ends[1], kbps, ends[0])
		}
	}
}
