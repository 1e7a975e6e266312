package promises

import (
	"fmt"
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// About one such call in 200 stops for longer. These are the two of 400 that did.
func TestEveryPolicerThatFitsNoBucketIsFoundSoon(t *testing.T) {
	need.Time(t)
	t.Parallel()
	need.FixOrLuck(t, "F2g")
	for _, seed := range []uint64{770053, 770189} {
		atMost(t, fmt.Sprint("seed ", seed, ": the longest gap in seconds"), gapBehindALossyPolicer(t, seed).Seconds(), 3)
	}
}

// The bucket is like the kernel's.
func TestASmallBucketWithLateFeedbackLeavesTheFloor(t *testing.T) {
	need.Time(t)
	t.Parallel()
	need.FixOrLuck(t, "F2b")
	s := fallsBothWays(t, 75_000, scenario.Row{Conditions: scenario.Conditions{Kbps: 1500}}, scenario.Row{At: 5 * second, Conditions: scenario.Conditions{Kbps: 400}})
	s.Duration, s.Core[0].Blocked = 45*second, false
	for seed := uint64(1); seed <= 40 && !t.Failed(); seed++ {
		call := simtest.StartWith(t, withLateFeedback(s), sim.Options{Seed: seed, BucketBytes: 1600})
		call.Run(s.Duration)
		least := 135.0
		for from := 17 * second; from+5*second < s.Duration; from += second {
			least = min(least, call.Played("tech", "clinic").Between(from, from+5*second).Kbps())
		}
		atLeast(t, fmt.Sprint("seed ", seed, ": kbit/s in the worst 5 s"), least, 135)
	}
}
