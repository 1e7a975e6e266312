package promises

import (
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/rare"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

func TestEveryPolicerThatFitsNoBucketIsFoundSoon(t *testing.T) {
	rare.Bug(t, "F2g", 150, func(t *testing.T, seed uint64) rare.Reading {
		return rare.AtMost("the longest gap in seconds", gapBehindALossyPolicer(t, 770_000+seed).Seconds(), 3)
	})
}

// The bucket is like the kernel's.
func TestASmallBucketWithLateFeedbackLeavesTheFloor(t *testing.T) {
	rare.Bug(t, "F2b", 80, func(t *testing.T, seed uint64) rare.Reading {
		s := fallsBothWays(t, 75_000, scenario.Row{Conditions: scenario.Conditions{Kbps: 1500}}, scenario.Row{At: 5 * second, Conditions: scenario.Conditions{Kbps: 400}})
		return floorWithLateFeedback(t, s, sim.Options{Seed: seed, BucketBytes: 1600})
	})
}

func TestALossyPolicerWithLateFeedbackLeavesTheFloor(t *testing.T) {
	rare.Bug(t, "F2b", 80, floorBehindALossyPolicer)
}

// Most calls miss the floor there, and some have no picture. So neither a count nor the worst can show that it has become worse.
func TestALossyPolicerWithLateFeedbackLeavesMuchOfTheFloor(t *testing.T) {
	need.Time(t)
	t.Parallel()
	const calls = 40
	short := 0.0
	for seed := range uint64(calls) {
		short += floorBehindALossyPolicer(t, seed+1).Excess / calls
	}
	atMost(t, "the mean kbit/s by which the worst 5 s miss the floor", short, 55) // it is about 34, with an error of 5
}

func floorBehindALossyPolicer(t *testing.T, seed uint64) rare.Reading {
	const policed = "{kbps: 20000, delay: 15ms, loss_pct: 12, policer: {kbps: 400, burst_bytes: 5000}}"
	s := nearAndFar(t, "{name: lte, up: "+policed+", down: "+policed+"}", fibre)
	return floorWithLateFeedback(t, s, sim.Options{Seed: seed})
}

func floorWithLateFeedback(t *testing.T, s *scenario.Scenario, o sim.Options) rare.Reading {
	s.Duration, s.Core[0].Blocked = 45*second, false
	call := simtest.StartWith(t, withLateFeedback(s), o)
	call.Run(s.Duration)
	least := 135.0
	for from := 17 * second; from+5*second < s.Duration; from += second {
		least = min(least, call.Played("tech", "clinic").Between(from, from+5*second).Kbps())
	}
	return rare.AtLeast("kbit/s in the worst 5 s", least, 135)
}
