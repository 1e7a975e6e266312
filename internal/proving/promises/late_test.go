package promises

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/rare"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

func withLateFeedback(s *scenario.Scenario) *scenario.Scenario {
	s.FeedbackDelay = []scenario.FeedbackDelay{{During: scenario.Window{3 * second, s.Duration}, Min: second, Max: 2 * second}}
	return s
}

func TestALossDoesNotFreezeThePictureUntilLateFeedbackTellsOfIt(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for seed := range uint64(6) {
		s := withLateFeedback(nearAndFar(t, "{name: dsl, up: {kbps: 1500, delay: 25ms, loss_pct: 2, loss_burst: 3}, down: {kbps: 5000, delay: 25ms}}", fibre))
		call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1})
		call.Finish()
		atMost(t, "the longest gap, in seconds", call.Played("tech", "clinic").Between(5*second, s.Duration).LongestGap().Seconds(), 0.8)
	}
}

func TestMediaResumesWhenItsRelayDiesAndItsLinkFallsUnseen(t *testing.T) {
	need.Time(t)
	t.Parallel()
	const dies, falls, recovers = 10 * second, 10500 * time.Millisecond, 11700 * time.Millisecond
	for seed := range uint64(4) {
		s := withLateFeedback(nearAndFar(t, "{name: lte, up: {queue_bytes: 150000}, down: {kbps: 8000, delay: 25ms}}", fibre))
		trace, r := &scenario.Trace{}, rand.New(rand.NewPCG(seed, 1))
		for at := time.Duration(0); at <= s.Duration; at += 50 * time.Millisecond {
			kbps := 1400 + 1400*r.Float64()
			if falls <= at && at < recovers {
				kbps /= 3.5
			}
			trace.Rows = append(trace.Rows, scenario.Row{At: at, Conditions: scenario.Conditions{Kbps: kbps, Delay: 25 * time.Millisecond}})
		}
		s.Parties[0].Networks[0].Up.Trace = trace
		call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1})
		call.Run(dies)
		call.Kill("relay-of:tech")
		call.Finish()
		atMost(t, "the longest gap, in seconds", call.Played("tech", "clinic").Between(dies, recovers+2*second).LongestGap().Seconds(), 1.5)
	}
}

func TestFeedbackThatIsLateFromTheStartOverfillsNoThinLink(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for seed := uint64(1); seed <= 6; seed++ {
		startsWithLateFeedback(t, "{kbps: 400, delay: 25ms, queue_bytes: 30000}", seed)
	}
}

func TestALateFirstReportOverstatesNoThinLink(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for seed := uint64(1); seed <= 100; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			startsWithLateFeedback(t, "{kbps: 600, delay: 25ms, queue_bytes: 30000}", seed)
		})
	}
}

func startsWithLateFeedback(t *testing.T, link string, seed uint64) {
	s := withLateFeedback(nearAndFar(t, "{name: lte, up: "+link+", down: "+link+"}", fibre))
	s.Duration, s.Core[0].Blocked, s.FeedbackDelay[0].During = 8*second, seed%2 == 0, scenario.Window{0, 8 * second}
	call := simtest.StartWith(t, s, sim.Options{Seed: seed})
	call.Run(s.Duration)
	for _, way := range [][2]string{{"tech", "clinic"}, {"clinic", "tech"}} {
		atMost(t, "the longest gap, in seconds", call.Played(way[0], way[1]).Between(2*second, 7*second).LongestGap().Seconds(), 1)
	}
}

// The link is thin, and the relay is sound throughout.
func TestAThinCallWithLateFeedbackSoonLeavesADirectPathThatIsCut(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for name, c := range map[string]struct {
		link        string
		bucketBytes int
	}{
		"behind a policer":      {link: "{kbps: 20000, delay: 15ms, policer: {kbps: 400, burst_bytes: 1500}}"},
		"behind a large bucket": {link: "{kbps: 400, delay: 15ms}", bucketBytes: 32_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := uint64(1); seed <= 12 && !t.Failed(); seed++ {
				leavesACutPath(t, c.link, sim.Options{Seed: seed, BucketBytes: c.bucketBytes})
			}
		})
	}
}

func TestACallBehindAPlainQueueSoonLeavesADirectPathThatIsCut(t *testing.T) {
	rare.Bug(t, "T3h", 300, func(t *testing.T, seed uint64) rare.Reading {
		return rare.AtMost("the longest gap in seconds", gapAtACutPath(t, "{kbps: 400, delay: 15ms}", sim.Options{Seed: seed}).Seconds(), 1.5)
	})
}

func TestEveryCallWithLateFeedbackSoonLeavesADirectPathThatIsCut(t *testing.T) {
	need.Time(t)
	t.Parallel()
	t.Run("on a thin link", func(t *testing.T) {
		leavesACutPath(t, "{kbps: 400, delay: 15ms}", sim.Options{Seed: 63016})
	})
	t.Run("on a wide link", func(t *testing.T) {
		leavesACutPath(t, "{kbps: 2000, delay: 15ms}", sim.Options{Seed: 63057})
	})
}

func TestNearlyEveryThinCallWithLateFeedbackSoonLeavesADirectPathThatIsCut(t *testing.T) {
	need.Time(t)
	t.Parallel()
	slow := 0.0
	for seed := range uint64(60) {
		if gapAtACutPath(t, "{kbps: 400, delay: 15ms}", sim.Options{Seed: seed + 1}) > 1500*ms {
			slow++
		}
	}
	atMost(t, "the number of calls that stood for over 1.5 s, of 60,", slow, 3)
}

func leavesACutPath(t *testing.T, link string, o sim.Options) {
	atMost(t, "the longest gap, in seconds", gapAtACutPath(t, link, o).Seconds(), 1.5)
}

func gapAtACutPath(t *testing.T, link string, o sim.Options) (gap time.Duration) {
	s := nearAndFar(t, "{name: lte, up: "+link+", down: "+link+"}", fibre)
	s.Duration, s.Core[0].Blocked = 30*second, false
	s.Core[0].Link.Trace = &scenario.Trace{Rows: []scenario.Row{
		{Conditions: scenario.Conditions{Kbps: 50000}},
		{At: 18 * second, Conditions: scenario.Conditions{Kbps: 50000, LossPct: 100}},
		{At: time.Hour},
	}}
	call := simtest.StartWith(t, withLateFeedback(s), o)
	call.Run(s.Duration)
	for _, way := range [][2]string{{"tech", "clinic"}, {"clinic", "tech"}} {
		gap = max(gap, call.Played(way[0], way[1]).Between(17*second, 29*second).LongestGap())
	}
	return gap
}
