package fleet

import (
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/rare"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

func small(t *testing.T) *scenario.Scenario { return load(t, "small") }

func load(t *testing.T, name string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/fleet/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// only swaps the scenario's events for one, and ends it soon after.
func only(s *scenario.Scenario, e scenario.Event, lasting time.Duration) *scenario.Scenario {
	s.Events, s.FeedbackDelay, s.Duration = []scenario.Event{e}, nil, e.At+lasting
	return s
}

// spoil makes a region's relays lossy and slow, from 1 s on.
func spoil(region string) scenario.Event {
	return scenario.Event{At: time.Second, Do: scenario.Degrade, Target: scenario.Target("region:" + region), LossPct: 20, Delay: 150 * time.Millisecond}
}

func withLateFeedback(s *scenario.Scenario) *scenario.Scenario {
	s.FeedbackDelay = []scenario.FeedbackDelay{{During: scenario.Window{time.Second, s.Duration}, Min: time.Second, Max: 2 * time.Second}}
	return s
}

func play(t *testing.T, s *scenario.Scenario, o Options) (record.Run, *check.FleetScore) {
	t.Helper()
	run, verdict := judged(t, s, o)
	if err := verdict.Err(); err != nil {
		t.Error(err)
	}
	return run, verdict.Fleet
}

func judged(t *testing.T, s *scenario.Scenario, o Options) (record.Run, *check.Verdict) {
	t.Helper()
	o.Scale = 1
	run, _, err := Run(t.Context(), s, o)
	if err != nil {
		t.Fatal(err)
	}
	verdict, err := check.Run(s, run)
	if err != nil {
		t.Fatal(err)
	}
	return run, verdict
}

func TestFleetKeepsItsPromisesThroughARegionsLoss(t *testing.T) {
	need.Time(t)
	run, score := play(t, small(t), Options{Whole: 4})
	if score.Hit < 50 || score.Unseated > 0 || score.Media["packets"] != 4 {
		t.Errorf("want a region's calls hit, all seated and four whole: %+v", score)
	}
	for _, call := range record.All[record.Call](run[record.CallsFile]) {
		if len(call.Acked) != call.Parties {
			t.Errorf("%s has %d parties, and %v acknowledged", call.Call, call.Parties, call.Acked)
		}
	}
}

func TestSameSeedGivesTheSameRecordsOnAnyNumberOfCores(t *testing.T) {
	need.TimeOrCI(t)
	s := only(small(t).Scaled(0.2), scenario.Event{At: time.Second, Do: scenario.Kill, Target: "lisbon-0"}, 3*time.Second)
	many, _ := play(t, s, Options{Whole: 4})
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	if one, _ := play(t, s, Options{Whole: 4}); !reflect.DeepEqual(one, many) {
		t.Error("the records differ")
	}
}

func TestLeastLoadedStampedesWhereRendezvousSpreads(t *testing.T) {
	need.TimeOrCI(t)
	s := only(small(t), scenario.Event{At: time.Second, Do: scenario.Degrade, Target: "region:warsaw", LossPct: 20, Delay: 150 * time.Millisecond}, 5*time.Second)
	// A stampede needs many more calls on the move than one relay can take, as in a real region.
	const larger = 3
	s.Fleet.Calls *= larger
	for i := range s.Fleet.Regions {
		s.Fleet.Regions[i].Relays *= larger
	}
	_, ours := play(t, s, Options{})
	run, _, err := Run(t.Context(), s, Options{Scale: 1, LeastLoaded: true})
	if err != nil {
		t.Fatal(err)
	}
	control, _ := check.Run(s, run)
	if got := control.Fleet.HitRefusedPct; got < 30 || ours.HitRefusedPct > got/10 {
		t.Errorf("%v%% of hit calls were refused, against %v%% with the least loaded relay", ours.HitRefusedPct, got)
	}
}

func TestOverloadRefusesNewCallsAndSparesSeatedOnes(t *testing.T) {
	s := only(small(t).Scaled(0.3), scenario.Event{At: time.Second, Do: scenario.Surge, Target: "region:dublin", Calls: 120, Within: time.Second}, 6*time.Second)
	run, score := play(t, s, Options{})
	if score.Unseated < 50 {
		t.Errorf("%d calls found no seat: the fleet was not overloaded", score.Unseated)
	}
	for _, call := range record.All[record.Call](run[record.CallsFile]) {
		if early := call.Seated && call.SetupMs == nil; early && call.BadPct > 0 || !call.Seated && call.Refusals == 0 {
			t.Errorf("a seated call was harmed, or one without a seat was not told: %+v", call)
		}
	}
}

func TestNewCallsGetGoingInAFleetThatHasOnlyTheSeatsGivenBack(t *testing.T) {
	need.Time(t)
	if _, score := play(t, load(t, "brimful"), Options{}); score.Unseated > 0 || score.SetupP99Ms > 4000 {
		t.Errorf("%d calls found no seat, and set-up took %d ms at p99", score.Unseated, score.SetupP99Ms)
	}
}

func TestLostRequestsDoNotScatterTheFailingOverOfAFullFleet(t *testing.T) {
	need.Time(t)
	s := load(t, "brimful")
	s.Duration, s.Fleet.Calls = 7*time.Second, 800
	s.Fleet.CallLength.Median, s.Fleet.CallLength.P99 = 5*time.Minute, time.Hour
	s.Fleet.Access[0].Up.LossPct, s.Fleet.Access[0].Down.LossPct = 10, 10
	if _, score := play(t, s, Options{}); score.HitRefusedPct > 2 {
		t.Errorf("%v%% of hit calls were refused", score.HitRefusedPct)
	}
}

// The mean of one seed's ten calls varies from 2 to 14%.
func TestASpoiledRelaysDelayIsNotTakenForAQueueOnTheWayToTheNext(t *testing.T) {
	need.Time(t)
	if r := oneBadSecond(t, 0, 16); r.Excess > 0 {
		t.Error(r.Says)
	}
}

func TestTheCallsOfFourSpoiledRegionsHaveAboutOneBadSecond(t *testing.T) {
	need.Time(t)
	need.Fix(t, "T3s")
	if r := oneBadSecond(t, 0, 4); r.Excess > 0 {
		t.Error(r.Says)
	}
}

func TestTheCallsOfOneSpoiledRegionHaveAboutOneBadSecond(t *testing.T) {
	rare.Bug(t, "T3s", 16, func(t *testing.T, seed uint64) rare.Reading { return oneBadSecond(t, seed-1, 1) })
}

// oneBadSecond reads the mean of the calls of so many fleets, unless one resumed late.
func oneBadSecond(t *testing.T, skip uint64, fleets int) rare.Reading {
	s := withLateFeedback(only(small(t).Scaled(0.3), spoil("warsaw"), 6*time.Second))
	s.Fleet.Access, s.Fleet.PartyMix = s.Fleet.Access[1:], map[int]float64{2: 1}
	s.Seed += skip
	var bad, calls float64
	for range fleets {
		run, verdict := judged(t, s, Options{Whole: 60, WholeIn: "warsaw"})
		if slices.ContainsFunc(verdict.Broken, func(f check.Finding) bool { return f.Name != "failover" }) {
			t.Error(verdict.Err())
		} else if err := verdict.Err(); err != nil {
			return rare.Reading{Excess: 1, Says: err.Error()}
		}
		for _, call := range record.All[record.Call](run[record.CallsFile]) {
			if call.Hit && call.Media == "packets" {
				bad, calls = bad+call.BadPct, calls+1
			}
		}
		s.Seed++
	}
	if int(calls) < 5*fleets {
		t.Fatalf("only %v whole calls were hit", calls)
	}
	return rare.AtMost("the percentage of bad seconds", bad/calls, 10.5) // about the one second in which the relay went bad
}

func TestCallsThatFleeASpoiledRegionDoNotGoBackToIt(t *testing.T) {
	need.TimeOrCI(t)
	s := withLateFeedback(only(load(t, "six-sites").Scaled(0.04), spoil("mumbai"), 12*time.Second))
	s.Fleet.PartyMix = map[int]float64{2: 1}
	run, score := play(t, s, Options{})
	restless := 0
	for _, call := range record.All[record.Call](run[record.CallsFile]) {
		if call.Moves > 2 {
			restless++
		}
	}
	if restless > score.Hit/400 {
		t.Errorf("%d of %d calls moved three times or more", restless, score.Hit)
	}
}
