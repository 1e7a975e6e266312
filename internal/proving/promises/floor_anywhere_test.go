package promises

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// The first 8 s of the spell are left out here, so that nothing is owed that a sender could not have known of.
func TestTheFloorHoldsOnAnyPathAndWithLateFeedback(t *testing.T) {
	need.Time(t)
	t.Parallel()
	const falls, settled, end = 5 * second, 13 * second, 35 * second
	for name, change := range map[string]func(*scenario.Scenario){
		"the control": func(*scenario.Scenario) {},
		"late feedback": func(s *scenario.Scenario) {
			s.FeedbackDelay = []scenario.FeedbackDelay{{During: scenario.Window{3 * second, end}, Min: second, Max: 2 * second}}
		},
		"across an ocean": func(s *scenario.Scenario) {
			n := &s.Parties[1].Networks[0]
			n.Up.Delay, n.Down.Delay = 100*ms, 100*ms
		},
		"over TLS": func(s *scenario.Scenario) {
			n := &s.Parties[0].Networks[0]
			n.Up.UDP, n.Down.UDP = "blocked", "blocked"
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if name == "over TLS" {
				need.Fix(t, "T4")
			} else if name != "the control" {
				need.FixOrLuck(t, "F5") // it passes in some draws: see journal/bug-floor-under-loss-both-ways.md
			}
			for seed := range uint64(10) {
				s := stepped(t, end, 75000, step{0, 3000, 0}, step{falls, 500, 30})
				s.Relays, s.Core = []scenario.Relay{{ID: "a", Region: "eu", Capacity: 9}}, []scenario.Core{{Between: [2]string{"sender", "receiver"}, Blocked: true}}
				change(s)
				call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1})
				call.Run(end + second)
				video, least := call.Played("sender", "receiver"), 3000.0
				for from := settled; from+5*second <= end; from += second {
					least = min(least, video.Between(from, from+5*second).Kbps())
				}
				atLeast(t, fmt.Sprint("seed ", seed+1, ": kbit/s in the worst 5 s"), least, 135)
				atMost(t, fmt.Sprint("seed ", seed+1, ": the longest gap in seconds"), video.Between(settled, end).LongestGap().Seconds(), 1)
				atLeast(t, fmt.Sprint("seed ", seed+1, ": the percentage of audio"), 2*call.Heard("sender", "receiver").Between(settled, end).PerSecond(), 95)
			}
		})
	}
}

// These are judged from the moment of the fall, while the frames that were sent before its news still fill the queue.
func TestTheFloorHoldsFromTheFallOnWhenNewsIsSlow(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for name, change := range map[string]func(*scenario.Scenario){
		"late feedback": func(s *scenario.Scenario) { withLateFeedback(s) },
		"across an ocean": func(s *scenario.Scenario) {
			n := &s.Parties[1].Networks[0]
			n.Up.Delay, n.Down.Delay = 100*ms, 100*ms
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			need.Fix(t, "F5")
			for seed := range uint64(6) {
				s := fallsBothWays(t, 75_000,
					scenario.Row{Conditions: scenario.Conditions{Kbps: 3000}},
					scenario.Row{At: 6 * second, Conditions: scenario.Conditions{Kbps: 500, LossPct: 30}})
				change(s)
				simtest.StartWith(t, s, sim.Options{Seed: seed + 1}).Finish()
			}
		})
	}
}

// Each party sees the other's picture collapse seconds before it hears of its own.
func TestLateFeedbackDoesNotHideAFallBothWays(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for _, fallen := range []scenario.Conditions{{Kbps: 400, LossPct: 12}, {Kbps: 500, LossPct: 30}} {
		s := withLateFeedback(fallsBothWays(t, 75_000, scenario.Row{Conditions: scenario.Conditions{Kbps: 3000}}, scenario.Row{At: 6 * second, Conditions: fallen}))
		var gaps []time.Duration
		for seed := range uint64(8) {
			call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1})
			call.Run(14 * second)
			for _, way := range [][2]string{{"tech", "clinic"}, {"clinic", "tech"}} {
				gaps = append(gaps, call.Played(way[0], way[1]).Between(5*second, 14*second).LongestGap())
			}
		}
		slices.Sort(gaps)
		atMost(t, "the longest gap of three streams in four, in seconds,", gaps[len(gaps)*3/4-1].Seconds(), 1)
	}
}

// This is the brief's own cliff, both ways, from 9 s after the fall.
func TestTheFloorHoldsAtTwelvePercentLossWithLateFeedback(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := fallsBothWays(t, 75_000,
		scenario.Row{Conditions: scenario.Conditions{Kbps: 3000}},
		scenario.Row{At: 5 * second, Conditions: scenario.Conditions{Kbps: 400, LossPct: 12}})
	s.Duration = 35 * second
	means := func(noNews bool) (kbps, heard float64) {
		const calls = 8
		for seed := range uint64(calls) {
			call := simtest.StartWith(t, withLateFeedback(s), sim.Options{Seed: seed + 1, NoNews: noNews})
			call.Run(s.Duration)
			kbps += call.Played("tech", "clinic").Between(14*second, s.Duration-second).Kbps() / calls
			heard += 2 * call.Heard("tech", "clinic").Between(14*second, s.Duration-second).PerSecond() / calls
		}
		return kbps, heard
	}
	kbps, heard := means(false)
	atLeast(t, "kbit/s", kbps, 150)
	atLeast(t, "the percentage of audio", heard, 95)
	kbps, _ = means(true)
	atLeast(t, "kbit/s with no news of the uplink", kbps, 135)
}
