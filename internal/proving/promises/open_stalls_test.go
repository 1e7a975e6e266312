package promises

import (
	"testing"

	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/rare"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// scripts/gate keeps such calls from becoming commoner.
func TestNoOrdinaryCallIsBlankForThreeSeconds(t *testing.T) {
	need.Time(t)
	t.Parallel()
	need.Fix(t, "K83")
	for seed := uint64(1); seed <= 400; seed++ {
		s := invent.Population{}.Call(seed)
		for _, score := range simtest.StartWith(t, s, sim.Options{}).Verdict().Streams {
			if score.Blank {
				t.Fatalf("%s: %s had no picture for 3 s, though its links had room", s.Name, score.Stream)
			}
		}
	}
}

func TestHeavyJitterLeavesASharpPictureOnALinkWithRoom(t *testing.T) {
	rare.Bug(t, "K73", 12, func(t *testing.T, seed uint64) rare.Reading {
		s := fallsBothWays(t, 60_000, scenario.Row{Conditions: scenario.Conditions{Kbps: 3000}})
		call := simtest.StartWith(t, s, sim.Options{Seed: seed, Jitter: 15 * ms})
		call.Run(s.Duration)
		return rare.AtLeast("kbit/s", call.Played("tech", "clinic").Between(10*second, s.Duration).Kbps(), 800)
	})
}

// The way back is dark from 8 to 14 s, and the link falls after the first second of that.
func TestALinkThatFallsWhileItsFeedbackIsStoppedStopsNoPictureForLong(t *testing.T) {
	rare.Bug(t, "K82", 12, func(t *testing.T, seed uint64) rare.Reading {
		wide := scenario.Conditions{Kbps: 3000}
		s := fallsBothWays(t, 150_000, scenario.Row{Conditions: wide}, scenario.Row{At: 9 * second, Conditions: scenario.Conditions{Kbps: 400}})
		s.Parties[0].Networks[0].Down.Trace = &scenario.Trace{Rows: []scenario.Row{
			{Conditions: wide}, {At: 8 * second}, {At: 14 * second, Conditions: wide}, {At: s.Duration, Conditions: wide},
		}}
		call := simtest.StartWith(t, s, sim.Options{Seed: seed})
		call.Run(s.Duration)
		return rare.AtMost("the longest gap in seconds", call.Played("tech", "clinic").Between(8*second, s.Duration).LongestGap().Seconds(), 1)
	})
}
