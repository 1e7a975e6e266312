package promises

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/link"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// meanOver runs a call with several seeds, and returns the mean of a figure.
func meanOver(t *testing.T, s *scenario.Scenario, o sim.Options, calls uint64, figure func(*simtest.Call) float64) (mean float64) {
	for o.Seed = 1; o.Seed <= calls; o.Seed++ {
		call := simtest.StartWith(t, s, o)
		call.Run(s.Duration)
		mean += figure(call) / float64(calls)
	}
	t.Logf("the mean is %.2f", mean)
	return mean
}

// Two seconds of sharp picture would take the fallen link six, but its queue holds less than half of one.
func TestAPictureDoesNotWaitForPacketsThatAFullQueueHasDropped(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := withLateFeedback(stepped(t, 16*second, 20_000, step{0, 3000, 0}, step{8 * second, 400, 0}))
	s.FeedbackDelay[0].Min = 2 * second
	atMost(t, "the gap, in seconds,", meanOver(t, s, sim.Options{}, 12, func(c *simtest.Call) float64 {
		return c.Played("sender", "receiver").LongestGap().Seconds()
	}), 3)
}

func TestCopiesForStandbysLeaveAThinUplinkItsPicture(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := nearAndFar(t, "{name: lte, up: {kbps: 600, delay: 25ms}, down: {delay: 25ms}}", fibre)
	s.Duration, s.Relays = 14*second, append(s.Relays, scenario.Relay{ID: "other", Region: "eu", Capacity: 10})
	s.Parties[0].Networks[0].Down.Trace = rows(scenario.Row{Conditions: scenario.Conditions{Kbps: 3000}}, scenario.Row{At: 8 * second})
	atLeast(t, "frames a second", meanOver(t, s, sim.Options{}, 8, func(c *simtest.Call) float64 {
		return c.Played("tech", "clinic").Between(10*second, s.Duration).PerSecond()
	}), 18)
}

func TestALinkBehindALargeBucketIsSoonTakenUpWithLateFeedback(t *testing.T) {
	need.Time(t)
	t.Parallel()
	need.Fix(t, "F2w")
	wide := scenario.Conditions{Kbps: 3000}
	s := fallsBothWays(t, 75_000, scenario.Row{Conditions: wide}, scenario.Row{At: 5 * second, Conditions: scenario.Conditions{Kbps: 400}}, scenario.Row{At: 20 * second, Conditions: wide})
	s.Duration = 27 * second
	atLeast(t, "kbit/s from 5 s after it widens", meanOver(t, withLateFeedback(s), sim.Options{BucketBytes: 32_000}, 4, func(c *simtest.Call) float64 {
		return c.Played("tech", "clinic").Between(25*second, s.Duration).Kbps()
	}), 1000)
}

func TestALinkIsSoonTakenUpWhenItsPolicerIsLifted(t *testing.T) {
	need.Time(t)
	t.Parallel()
	need.Fix(t, "F2w")
	const lifted = 10 * second
	s := nearAndFar(t, dsl, fibre)
	policer := link.Policer{Kbps: 400, Bytes: 5000}
	call := simtest.StartWith(t, s, sim.Options{Drops: func(now time.Duration, from, _ string, bytes int) bool {
		return from == "tech" && now < lifted && !policer.Allow(now, bytes)
	}})
	call.Run(lifted + 4*second)
	atLeast(t, "kbit/s from 2 s after", call.Played("tech", "clinic").Between(lifted+2*second, lifted+4*second).Kbps(), 1000)
}
