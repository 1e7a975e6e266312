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

// Every belief that lowers the rate must give way on a link that has room. Each test is of a mean or a share, so that no one call can tip it.

const dsl = "{name: dsl, up: {kbps: 5000, delay: 25ms}, down: {kbps: 12000, delay: 25ms, queue_bytes: 600000}}"

func rows(rows ...scenario.Row) *scenario.Trace {
	return &scenario.Trace{Rows: append(rows, scenario.Row{At: time.Hour})}
}

func meanBadPct(t *testing.T, s *scenario.Scenario, calls uint64) (pct float64) {
	for seed := range calls {
		pct += simtest.StartWith(t, s, sim.Options{Seed: seed + 1}).Finish().AvoidablePct / float64(calls)
	}
	return pct
}

func TestALongerRouteIsNotTakenForOtherPeoplesQueue(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := simtest.Load(t, groupOf(dsl))
	s.Duration = 20 * second
	s.Parties[2].Networks[0].Down.Trace = rows(
		scenario.Row{Conditions: scenario.Conditions{Kbps: 12000, Delay: 25 * ms}},
		scenario.Row{At: 6 * second, Conditions: scenario.Conditions{Kbps: 12000, Delay: 80 * ms}})
	atMost(t, "the percentage of bad seconds", meanBadPct(t, s, 3), 6)
}

func TestACallSoonLeavesADirectPathThatIsThinFromTheStart(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := nearAndFar(t, dsl, fibre)
	s.Duration, s.Core[0].Blocked = 6*second, false
	s.Core[0].Link.Kbps, s.Core[0].Link.QueueBytes, s.Core[0].Link.Delay = 450, 25_000, 2*ms
	atLeast(t, "kbit/s from 3 s to 4 s", meanKbps(t, s, 3*second, 4*second), 1500)
}

// The party with the longer link is nearer to the home, and must not keep the call there.
func TestACallLeavesARelayWhoseWayGrowsSlowlyLongerBeforeItIsTooLong(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := nearAndFar(t, dsl, fibre)
	way := scenario.Clean()
	way.QueueBytes, way.Trace = 1_000_000, new(scenario.Trace)
	for n := range time.Duration(60) {
		way.Trace.Rows = append(way.Trace.Rows, scenario.Row{At: n * second / 2, Conditions: scenario.Conditions{Kbps: way.Kbps, Delay: max(n-10, 0) * 9 * ms}})
	}
	way.Trace = rows(way.Trace.Rows...)
	s.Duration, s.Core = 30*second, append(s.Core, scenario.Core{Between: [2]string{"clinic", "near"}, Link: way})
	atMost(t, "the percentage of bad seconds", meanBadPct(t, s, 6), 3.5)
}

func TestAPictureIsSharpSoonAfterItsLinkWidens(t *testing.T) {
	need.Time(t)
	t.Parallel()
	const widens, calls = 20 * second, 12
	for _, c := range []struct {
		late        bool
		bucketBytes int
		within      time.Duration
	}{{false, 0, 2 * second}, {false, 1600, 2 * second}, {false, 32_000, 2 * second}, {true, 0, 5 * second}, {true, 1600, 5 * second}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			wide := scenario.Conditions{Kbps: 3000}
			s := fallsBothWays(t, 75_000, scenario.Row{Conditions: wide}, scenario.Row{At: 5 * second, Conditions: scenario.Conditions{Kbps: 400}}, scenario.Row{At: widens, Conditions: wide})
			if s.Duration = widens + c.within + 2*second; c.late {
				withLateFeedback(s)
			}
			sharp := 0.0
			for seed := range uint64(calls) {
				s.Core[0].Blocked = seed%2 == 0
				call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1, BucketBytes: c.bucketBytes})
				call.Run(s.Duration)
				for _, way := range [][2]string{{"tech", "clinic"}, {"clinic", "tech"}} {
					if call.Played(way[0], way[1]).Between(widens+c.within, s.Duration).Kbps() > 1000 {
						sharp++
					}
				}
			}
			atLeast(t, "the number of sharp pictures, of 24,", sharp, 14)
		})
	}
}

func TestLateNewsOfADropCostsOnlyTheSecondsOfTheDropItself(t *testing.T) {
	need.Time(t)
	t.Parallel()
	atMost(t, "the percentage of bad seconds", meanBadPct(t, simtest.Load(t, "../../../scenarios/link/drop-late-news.yaml"), 6), 14)
}

// The first trains pass in the bucket, and the first news says that the link is wide.
func TestFeedbackThatIsLateFromTheStartSeldomOverfillsAShapedLink(t *testing.T) {
	need.Time(t)
	t.Parallel()
	const link = "{kbps: 400, delay: 25ms, queue_bytes: 30000, bucket_bytes: 1600}"
	s := withLateFeedback(nearAndFar(t, "{name: lte, up: "+link+", down: "+link+"}", fibre))
	s.Duration, s.FeedbackDelay[0].During = 8*second, scenario.Window{0, 8 * second}
	stopped := 0.0
	for seed := range uint64(40) {
		s.Core[0].Blocked = seed%2 == 0
		call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1})
		call.Run(s.Duration)
		for _, way := range [][2]string{{"tech", "clinic"}, {"clinic", "tech"}} {
			if call.Played(way[0], way[1]).Between(2*second, 7*second).LongestGap() > second {
				stopped++
			}
		}
	}
	atMost(t, "the number of pictures that stood for over a second, of 80,", stopped, 8)
}

// A few calls of each kind still stop. Tests of single seeds then pass or fail as chance falls, so this holds the share.
func TestStallsThatAreRareStayRare(t *testing.T) {
	need.Time(t)
	t.Parallel()
	falls := func(from float64, to scenario.Conditions) *scenario.Scenario {
		s := fallsBothWays(t, 60_000, scenario.Row{Conditions: scenario.Conditions{Kbps: from}}, scenario.Row{At: 5 * second, Conditions: to})
		s.Core[0].Blocked = false
		return s
	}
	gap := func(s *scenario.Scenario, bucketBytes int, from time.Duration) func(*testing.T, uint64) time.Duration {
		return func(t *testing.T, seed uint64) time.Duration {
			call := simtest.StartWith(t, s, sim.Options{Seed: seed, BucketBytes: bucketBytes})
			call.Run(s.Duration)
			return max(call.Played("tech", "clinic").Between(from, s.Duration-second).LongestGap(), call.Played("clinic", "tech").Between(from, s.Duration-second).LongestGap())
		}
	}
	thin := scenario.Conditions{Kbps: 400}
	steady := falls(1500, thin)
	steady.Duration = 35 * second
	for name, longestGap := range map[string]func(*testing.T, uint64) time.Duration{
		"only the way back falls":            func(t *testing.T, seed uint64) time.Duration { return gapWhenOnlyTheWayBackFalls(t, 60, seed, false) },
		"the severe cliff, on a direct path": gap(falls(3000, scenario.Conditions{Kbps: 400, LossPct: 12}), 3000, 4*second),
		"a large bucket":                     gap(falls(1500, thin), 32_000, 9*second),
		"a large bucket, and late feedback":  gap(withLateFeedback(steady), 32_000, 17*second),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stopped := 0.0
			for seed := range uint64(60) {
				if longestGap(t, seed+1) > second {
					stopped++
				}
			}
			atMost(t, "the number of calls that stood for over a second, of 60,", stopped, 7) // one to two is usual
		})
	}
}

func TestSoundIsSoonBackOverTLSWhenIncomingUDPStops(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := nearAndFar(t, dsl, fibre)
	for seed := range uint64(4) {
		call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1})
		call.Run(5 * second)
		call.BlockUDP("tech/dsl/down")
		call.Run(6 * second)
		atMost(t, "the longest silence, in seconds,", call.Heard("clinic", "tech").LongestGap().Seconds(), 2.2)
	}
}
