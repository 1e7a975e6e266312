package promises

import (
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// Jitter makes the wide link at the far end seem to waver, as a radio does.
func TestAFallThatMakesFeedbackLateSeldomStopsAPictureForLong(t *testing.T) {
	need.Time(t)
	t.Parallel()
	const calls, fall = 60, 8 * second
	long, kbps := 0.0, 0.0
	for seed := range uint64(calls) {
		s := fallsBothWays(t, 60_000, scenario.Row{Conditions: scenario.Conditions{Kbps: 3000}}, scenario.Row{At: fall, Conditions: scenario.Conditions{Kbps: 400, LossPct: 12}})
		far := &s.Parties[1].Networks[0]
		far.Up.Kbps, far.Down.Kbps, far.Up.Delay, far.Down.Delay = 6000, 6000, 20*ms, 20*ms
		s.FeedbackDelay = []scenario.FeedbackDelay{{During: scenario.Window{fall, s.Duration}, Min: second, Max: 2 * second}}
		call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1, Jitter: sim.UsualJitter})
		call.Run(fall + 7*second)
		for _, way := range [][2]string{{"tech", "clinic"}, {"clinic", "tech"}} {
			played := call.Played(way[0], way[1])
			if played.Between(fall-second, fall+7*second).LongestGap() > 2*second {
				long++
			}
			kbps += played.Between(fall+second, fall+6*second).Kbps() / (2 * calls)
		}
	}
	atMost(t, "the number of pictures that stood for over 2 s, of 120,", long, 4)
	t.Run("and leaves the floor", func(t *testing.T) {
		need.Fix(t, "F5")
		atLeast(t, "the mean kbit/s from 1 to 6 s after the fall", kbps, 145)
	})
}
