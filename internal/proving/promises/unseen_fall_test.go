package promises

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

const unseenFallAt = 8 * second

// unseenFall is the brief's fall, with feedback that is late from the given time.
func unseenFall(t *testing.T, lateFrom time.Duration) *scenario.Scenario {
	s := fallsBothWays(t, 60_000, scenario.Row{Conditions: scenario.Conditions{Kbps: 3000}}, scenario.Row{At: unseenFallAt, Conditions: scenario.Conditions{Kbps: 400, LossPct: 12}})
	s.FeedbackDelay = []scenario.FeedbackDelay{{During: scenario.Window{lateFrom, s.Duration}, Min: second, Max: 2 * second}}
	return s
}

// Jitter makes the wide link at the far end seem to waver, as a radio does.
func TestAFallThatMakesFeedbackLateLeavesAMovingPictureNearTheFloor(t *testing.T) {
	need.Time(t)
	t.Parallel()
	const calls, fall = 60, unseenFallAt
	var long, kbps float64
	for seed := range uint64(calls) {
		s := unseenFall(t, fall)
		far := &s.Parties[1].Networks[0]
		far.Up.Kbps, far.Down.Kbps, far.Up.Delay, far.Down.Delay = 6000, 6000, 20*ms, 20*ms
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
	atLeast(t, "the mean kbit/s from 1 to 6 s after the fall", kbps, 145)
}

// The sender keeps under the fallen rate, and its small frames pass in the kernel's bucket. So by the time that its news comes, little in that shows a thin link.
// The far party is beside the relay, so its reports know all that the relay's news does.
func TestAFallIsNotForgottenWhenItsLateNewsComes(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for _, noNews := range []bool{true, false} {
		t.Run(fmt.Sprint("with only reports: ", noNews), func(t *testing.T) {
			t.Parallel()
			const calls, fall = 40, unseenFallAt
			var stops, kbps float64
			for seed := range uint64(calls) {
				s := unseenFall(t, 3*second)
				far := &s.Parties[1].Networks[0]
				far.Up.Delay, far.Down.Delay = 0, 0
				beside := s.Core[2]
				beside.Between[1], beside.Link.Delay = "near", ms/2
				s.Core = append(s.Core, beside)
				call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1, Jitter: ms / 2, BucketBytes: 1600, NoNews: noNews})
				call.Run(fall + 8*second)
				played := call.Played("tech", "clinic").Between(fall+2*second, fall+8*second)
				if kbps += played.Kbps() / calls; played.LongestGap() > second {
					stops++
				}
			}
			atMost(t, "the number of pictures that stood for over a second, of 40,", stops, 3)
			atLeast(t, "the mean kbit/s from 2 to 8 s after the fall", kbps, 155)
		})
	}
}

// The peer's picture overflows the way back, which says nothing of loss on the way out.
func TestAFallOfTheWayBackWithLateFeedbackHardlyStopsOurPicture(t *testing.T) {
	t.Parallel()
	const calls, fall = 12, 10 * second
	var stood float64
	for seed := range uint64(calls) {
		s := nearAndFar(t, "{name: lte, up: {kbps: 20000, delay: 20ms}, down: {delay: 20ms, queue_bytes: 6000}}", fibre)
		s.Parties[0].Networks[0].Down.Trace = &scenario.Trace{Rows: []scenario.Row{
			{Conditions: scenario.Conditions{Kbps: 20000}}, {At: fall, Conditions: scenario.Conditions{Kbps: 400}}, {At: time.Hour},
		}}
		call := simtest.StartWith(t, withLateFeedback(s), sim.Options{Seed: seed + 1, Jitter: ms / 2})
		call.Run(fall + 7*second)
		stood += call.Played("tech", "clinic").Between(fall, fall+6*second).LongestGap().Seconds() / calls
	}
	atMost(t, "the mean of the longest gaps, in seconds,", stood, 0.6)
}

// afterADip is the kbit/s that play each way from 10 s after a wide link has fallen to 400 kbit/s for a moment, with late feedback.
func afterADip(t *testing.T, seed uint64, lasts time.Duration) (kbps []float64) {
	wide := scenario.Conditions{Kbps: 3000}
	s := withLateFeedback(fallsBothWays(t, 60_000, scenario.Row{Conditions: wide},
		scenario.Row{At: unseenFallAt, Conditions: scenario.Conditions{Kbps: 400}}, scenario.Row{At: unseenFallAt + lasts, Conditions: wide}))
	s.Duration = unseenFallAt + 12*second
	call := simtest.StartWith(t, s, sim.Options{Seed: seed, Jitter: ms})
	call.Run(s.Duration)
	for _, way := range [][2]string{{"tech", "clinic"}, {"clinic", "tech"}} {
		kbps = append(kbps, call.Played(way[0], way[1]).Between(unseenFallAt+10*second, s.Duration).Kbps())
	}
	return kbps
}

func TestAPictureIsSharpSoonAfterADipWithLateFeedback(t *testing.T) {
	need.Time(t)
	t.Parallel()
	need.Fix(t, "F2d")
	for seed := uint64(1); seed <= 40 && !t.Failed(); seed++ {
		for _, kbps := range afterADip(t, seed, 300*ms) {
			atLeast(t, fmt.Sprint("seed ", seed, ": kbit/s"), kbps, 700)
		}
	}
}

// If the peer's picture is small just as the link falls, no queue on the way back shows that.
func TestAFallThatThePeersSmallPictureHidesStopsNoPictureForLong(t *testing.T) {
	need.Time(t)
	t.Parallel()
	need.Fix(t, "F5h")
	s := unseenFall(t, unseenFallAt)
	s.Parties[0].Media.Still = scenario.Windows{{unseenFallAt - 100*ms, unseenFallAt + second}}
	for seed := uint64(1); seed <= 20 && !t.Failed(); seed++ {
		call := simtest.StartWith(t, s, sim.Options{Seed: seed, Jitter: sim.UsualJitter})
		call.Run(unseenFallAt + 8*second)
		atMost(t, fmt.Sprint("seed ", seed, ": the longest gap in seconds"), gapEitherWay(call, unseenFallAt, unseenFallAt+8*second).Seconds(), 2)
	}
}

// A dip 4 s before makes the link pass for a radio, whose falls are taken to be brief.
func TestAFallSoonAfterADipStopsNoPictureForLong(t *testing.T) {
	need.Time(t)
	t.Parallel()
	need.Fix(t, "F5h")
	const dips, falls = 6 * second, 10 * second
	wide := scenario.Conditions{Kbps: 3000}
	s := withLateFeedback(fallsBothWays(t, 60_000, scenario.Row{Conditions: wide},
		scenario.Row{At: dips, Conditions: scenario.Conditions{Kbps: 1000}}, scenario.Row{At: dips + 400*ms, Conditions: wide},
		scenario.Row{At: falls, Conditions: scenario.Conditions{Kbps: 400, LossPct: 12}}))
	for seed := uint64(1); seed <= 200 && !t.Failed(); seed++ {
		call := simtest.StartWith(t, s, sim.Options{Seed: seed, Jitter: sim.UsualJitter})
		call.Run(falls + 8*second)
		atMost(t, fmt.Sprint("seed ", seed, ": the longest gap in seconds"), gapEitherWay(call, falls, falls+8*second).Seconds(), 2)
	}
}
