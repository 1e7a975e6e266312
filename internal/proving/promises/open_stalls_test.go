package promises

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harborline/harborline/internal/endpoint/event"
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

// Each case plays calls until one misses its limit, which one in twenty does, or more.
func TestTheStallsThatAreKnownAreGone(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for name, c := range map[string]struct {
		bug  string
		draw rare.Draw
	}{
		"a failover over TCP with heavy jitter":        {"K74", failoverOverTCPWithHeavyJitter},
		"twenty calls behind a short queue":            {"K88", twentyCallsBehindAShortQueue},
		"a steady thin link with late feedback":        {"K89", steadyThinLinkWithLateFeedback},
		"two cameras":                                  {"K92", twoCamerasAgainstOne},
		"a direct path turns thin, with late feedback": {"J6", thinDirectPathWithLateFeedback},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			need.Fix(t, c.bug)
			for seed := uint64(1); seed <= 400 && !t.Failed(); seed++ {
				t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { // which frees its records as it ends
					if r := c.draw(t, seed); r.Excess > 0 {
						t.Error(r.Says)
					}
				})
			}
		})
	}
}

func failoverOverTCPWithHeavyJitter(t *testing.T, seed uint64) rare.Reading {
	s := visitWith(t)
	n := &s.Parties[0].Networks[0]
	s.Duration, n.Up.UDP, n.Down.UDP = 15*second, "blocked", "blocked"
	verdict := simtest.StartWith(t, s, sim.Options{Seed: seed, Jitter: 15 * ms}).Verdict()
	return rare.AtMost("the slowest failover in ms", float64(slices.Max(verdict.FailoverMs)), 1500)
}

// The queue is 20 ms of their link. Behind one of 100 ms they have about 2% bad seconds.
func twentyCallsBehindAShortQueue(t *testing.T, seed uint64) rare.Reading {
	s := simtest.Load(t, "../../../scenarios/shared-link/twenty-calls.yaml")
	site := &s.Parties[0].Networks[0] // the first describes a shared link
	s.Duration, site.Up.QueueBytes, site.Down.QueueBytes = 20*second, 75_000, 75_000
	streams, bad := simtest.StartWith(t, s, sim.Options{Seed: seed}).Verdict().Streams, 0.0
	for _, stream := range streams {
		bad += stream.AvoidablePct / float64(len(streams))
	}
	return rare.AtMost("the percentage of bad seconds", bad, 10)
}

// The link is read too wide, and is overfilled.
func steadyThinLinkWithLateFeedback(t *testing.T, seed uint64) rare.Reading {
	s := withLateFeedback(simtest.OneWay(t, 30*second, "{kbps: 800, delay: 25ms}"))
	call := simtest.StartWith(t, s, sim.Options{Seed: seed, Jitter: sim.UsualJitter})
	call.Run(s.Duration)
	most := 0.0
	for from := 5 * second; from < s.Duration; from += second {
		most = max(most, float64(call.Link("sender/net/up", from, from+second).OfferedBytes)/125)
	}
	return rare.AtMost("the most kbit/s that were offered to a link of 800", most, 1.2*800)
}

func twoCamerasAgainstOne(t *testing.T, seed uint64) rare.Reading {
	s := simtest.OneWay(t, 20*second, "{kbps: 2000, delay: 25ms}")
	one := simtest.StartWith(t, s, sim.Options{Seed: seed}).Verdict().Streams[0].Kbps
	s.Parties[0].Tracks = []scenario.Track{{Name: "exam", Content: event.Motion}}
	two := simtest.StartWith(t, s, sim.Options{Seed: seed}).Verdict()
	return rare.AtLeast("the kbit/s of both", float64(two.Streams[0].Kbps+two.Tracks[0].Kbps), 0.9*float64(one))
}

func thinDirectPathWithLateFeedback(t *testing.T, seed uint64) rare.Reading {
	call := simtest.StartWith(t, withLateFeedback(thinningDirectPath(t)), sim.Options{Seed: seed, BucketBytes: 1600})
	call.Run(16 * second)
	return rare.AtMost("the longest gap in seconds", gapEitherWay(call, 7*second, 15*second).Seconds(), 3) // its news takes up to 2
}
