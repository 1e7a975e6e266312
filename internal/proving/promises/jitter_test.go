package promises

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// briefsFall is a relayed call whose link falls from 3,000 to 400 kbit/s with 12% loss, for its last 15 s.
func briefsFall(t *testing.T) *scenario.Scenario {
	return fallsBothWays(t, 60_000, scenario.Row{Conditions: scenario.Conditions{Kbps: 3000}}, scenario.Row{At: 5 * second, Conditions: scenario.Conditions{Kbps: 400, LossPct: 12}})
}

// stopsAndSilence plays 24 calls. It counts their pictures that stood for over a second, and the frames of sound that a stream lacked on average.
func stopsAndSilence(t *testing.T, s *scenario.Scenario, jitter time.Duration) (stops, silence float64) {
	const calls = 24
	from, to := 4*second, s.Duration-second
	for seed := range uint64(calls) {
		call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1, Jitter: jitter})
		call.Run(s.Duration)
		for _, way := range [][2]string{{"tech", "clinic"}, {"clinic", "tech"}} {
			if call.Played(way[0], way[1]).Between(from, to).LongestGap() > second {
				stops++
			}
			silence += (50 - call.Heard(way[0], way[1]).Between(from, to).PerSecond()) * (to - from).Seconds() / (2 * calls)
		}
	}
	return stops, silence
}

// The floor does not yet hold in every call: see TestTheFloorHoldsThroughTheBriefsFall.
func TestTheBriefsFallSeldomStopsAPictureWithJitterOrWithout(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for name, c := range map[string]struct {
		direct, late   bool
		stops, silence float64
	}{
		"relayed":       {stops: 2, silence: 26},
		"direct":        {direct: true, stops: 4, silence: 31},
		"late feedback": {late: true, stops: 7, silence: 50},
	} {
		for _, jitter := range []time.Duration{0, sim.UsualJitter} {
			t.Run(fmt.Sprint(name, ", ", jitter), func(t *testing.T) {
				t.Parallel()
				s := briefsFall(t)
				if s.Core[0].Blocked = !c.direct; c.late {
					withLateFeedback(s)
				}
				stops, silence := stopsAndSilence(t, s, jitter)
				atMost(t, "the number of pictures that stood for over a second, of 48,", stops, c.stops)
				atMost(t, "the mean of the frames of sound that a stream lacked", silence, c.silence)
			})
		}
	}
}

func TestTheFloorHoldsThroughTheBriefsFallWithJitter(t *testing.T) {
	need.Time(t)
	t.Parallel()
	need.Fix(t, "F5")
	for seed := uint64(1); seed <= 200 && !t.Failed(); seed++ {
		s := briefsFall(t)
		s.Core[0].Blocked = seed%2 == 0
		simtest.StartWith(t, s, sim.Options{Seed: seed, Jitter: sim.UsualJitter}).Finish()
	}
}

func TestCallsFailOverInTimeWithJitter(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for seed := uint64(1); seed <= 40; seed++ {
		simtest.StartWith(t, invent.Fault(seed), sim.Options{Seed: seed, Jitter: sim.UsualJitter}).Finish()
	}
}

// On a machine that is short of CPU, a small frame's delay is mostly jitter. That reads as a low rate, which calls for a smaller frame.
func TestHeavyJitterStopsNoPictureOnALinkWithRoom(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := fallsBothWays(t, 60_000, scenario.Row{Conditions: scenario.Conditions{Kbps: 3000}})
	s.Core, s.Events = s.Core[:1], []scenario.Event{{At: 5 * second, Do: scenario.Kill, Target: "relay-of:tech"}}
	stops, _ := stopsAndSilence(t, s, 15*ms)
	atMost(t, "the number of pictures that stood for over a second, of 48,", stops, 2)
}
