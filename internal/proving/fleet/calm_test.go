package fleet

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/harborline/harborline/internal/coordinator/distances"
	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

const second = time.Second

func pulseOf(t *testing.T, s *scenario.Scenario, o Options) Pulse {
	t.Helper()
	o.Scale = 1
	_, rates, err := Run(t.Context(), s, o)
	if err != nil {
		t.Fatal(err)
	}
	return rates.Pulse
}

// shipped is a fleet in the regions of deploy/, 70% full, with three relays in each at a share of the shipped capacity.
func shipped(t *testing.T, scale float64) (*scenario.Scenario, Options) {
	t.Helper()
	table, err := distances.Load("../../../deploy/distances.yaml")
	if err != nil {
		t.Fatal(err)
	}
	var settings struct{ Relay struct{ Capacity int } }
	settings.Relay.Capacity = 500 // what a large enough machine declares, unless the file says otherwise
	text, err := os.ReadFile("../../../deploy/harborline.yaml")
	if err != nil || yaml.Unmarshal(text, &settings) != nil {
		t.Fatal("deploy/harborline.yaml cannot be read: ", err)
	}
	s := small(t)
	f := s.Fleet
	f.Calls, f.Regions, f.RTTMs, s.Events, s.FeedbackDelay = 0, nil, map[string]map[string]float64{}, nil, nil
	for _, name := range slices.Sorted(maps.Keys(table)) {
		f.Regions = append(f.Regions, scenario.Region{Name: name, Relays: 3, Capacity: settings.Relay.Capacity, Share: 1})
		f.Calls, f.RTTMs[name] = f.Calls+3*settings.Relay.Capacity*7/10, map[string]float64{}
		for other, rtt := range table[name] {
			f.RTTMs[name][other] = float64(rtt.Milliseconds())
		}
	}
	return s.Scaled(scale), Options{Distances: table}
}

func TestAFleetBuiltFromTheShippedFilesOutlivesEachRegion(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s, o := shipped(t, 0.04)
	regions := s.Fleet.Regions
	if !need.Long() {
		regions = regions[1:2]
	}
	for _, r := range regions {
		s = only(s, scenario.Event{At: 2 * second, Do: scenario.Kill, Target: scenario.Target("region:" + r.Name)}, 3*second)
		if _, score := play(t, s, o); score.Hit < 20 {
			t.Errorf("the loss of %s hit %d calls", r.Name, score.Hit)
		}
		pulse := pulseOf(t, s, o)
		calm, _ := pulse.Seats(0, 2*second)
		if _, peak := pulse.Seats(0, s.Duration); calm > 1.03 || peak > 1.10 {
			t.Errorf("with %s lost, each call held %.3f seats before and %.3f at the peak", r.Name, calm, peak)
		}
	}
}

// settles returns how long after a time the fleet is last seen over a tenth busier than in a calm run,
// Packets are counted over the next round of probes, and Hellos, which are few and come in sixes, over 3 s.
func settles(stalled, calm Pulse, from, end time.Duration) (last time.Duration, what string) {
	for at := from; at+3*second < end; at += glance {
		over := func(name string, window time.Duration, count func(Beat) int) {
			got, want := count(stalled.At(at+window))-count(stalled.At(at)), count(calm.At(at+window))-count(calm.At(at))
			want = max(want, (count(calm.At(end))-count(calm.At(0)))*int(window)/int(end))
			if got > want+want/10 {
				last, what = at+glance-from, name
			}
		}
		over("packets", 2*second, func(b Beat) int { return b.Control })
		over("Hellos", 3*second, func(b Beat) int { return b.Hellos })
		if seats := calm.At(at).Seats; stalled.At(at).Seats > seats+seats/10 {
			last, what = at+glance-from, "seats"
		}
	}
	return last, what
}

func TestAStallBreedsNeitherPacketsNorSeatsNorHellos(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	s, o := shipped(t, 0.1)
	s.Duration, s.Fleet.CallLength.Median = 27*second, 90*second
	o.NoStalls = true // in so small a fleet, chance alarms alone move a second's packets by more than a tenth
	calm := pulseOf(t, s, o)
	for _, length := range []time.Duration{second, 3 * second, 10 * second} {
		for _, who := range []string{"every relay", "a third of the links"} {
			t.Run(fmt.Sprint(who, " for ", length), func(t *testing.T) {
				t.Parallel()
				s, o := *s, o
				for _, r := range s.Fleet.Regions {
					if all := scenario.Target("region:" + r.Name); who == "every relay" {
						s.Events = append(s.Events, scenario.Event{At: StallAt, Do: scenario.Pause, Target: all}, scenario.Event{At: StallAt + length, Do: scenario.Resume, Target: all})
					} else {
						o.StallLinks = length
					}
				}
				stalled := pulseOf(t, &s, o)
				took, what := settles(stalled, calm, StallAt+length, s.Duration)
				_, peak := stalled.Seats(0, s.Duration)
				if t.Logf("%s for %v: calm after %v (%s), at most %.3f seats a call", who, length, took, what, peak); took > 5*second {
					t.Errorf("after %s stalled for %v, %s took %v to calm down", who, length, what, took)
				}
			})
		}
	}
}

func TestARefusedCallAsksSeldom(t *testing.T) {
	need.Time(t)
	t.Parallel()
	const refused, minute = 40, time.Minute
	s := small(t).Scaled(0.05)
	s.Fleet.CallLength, s.Fleet.DirectShare = scenario.CallLength{Median: 10 * time.Hour, P99: 11 * time.Hour}, 0
	s.Fleet.Calls = len(s.AllRelays()) * s.Fleet.Regions[0].Capacity
	s = only(s, scenario.Event{At: second, Do: scenario.Surge, Target: "region:dublin", Calls: refused, Within: second}, minute)
	end := pulseOf(t, s, Options{}).At(s.Duration)
	start := pulseOf(t, only(s, s.Events[0], 0), Options{}).At(second)
	each := func(n int) float64 { return float64(n) / refused / minute.Seconds() }
	joins, hellos := each(end.Joins-start.Joins), each(end.Hellos-start.Hellos)
	if t.Logf("a second: %.2f Joins, %.2f Hellos, and at most %.0f control packets", joins, hellos, each(end.Control-start.Control)); joins+hellos > 2 {
		t.Errorf("each refused call sent %.2f Joins and %.2f Hellos a second", joins, hellos)
	}
}

func TestTwentyThreeCallsFailOverOntoTwentyFourSeats(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	want := 7
	if need.Long() {
		want = 200
	}
	for seed, hit := uint64(1), 0; hit < want; seed++ {
		s, err := scenario.Parse("tight.yaml", fmt.Appendf(nil, `name: tight
duration: 5s
seed: %d
fleet:
  calls: 23
  call_length: {median: 10h, p99: 11h}
  party_mix: {2: 1}
  regions: [{name: eu, relays: 3, capacity: 12, share: 1}]
  access: [{share: 1, up: {kbps: 1000, loss_pct: 3, delay: 20ms}, down: {kbps: 4000, loss_pct: 3, delay: 20ms}}]
events: [{at: 1s, do: kill, target: eu-%d}]`, seed, seed%3))
		if err != nil {
			t.Fatal(err)
		}
		run, score := play(t, s, Options{Whole: 23})
		for _, call := range record.All[record.Call](run[record.CallsFile]) {
			if call.FailoverMs > 1500 || call.Media != "packets" {
				t.Errorf("seed %d: %+v", seed, call)
			}
		}
		hit += score.Hit
		t.Logf("seed %d: %+v", seed, score.Failover)
	}
}

func TestDrawnFleetsKeepTheirPromises(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	for o := range Sweep(t.Context(), 1, 8, 2, invent.Fleet) {
		if o.Err != nil || o.Verdict.Err() != nil {
			t.Errorf("%s: %v %v", o.Scenario.Name, o.Err, o.Verdict)
		}
	}
}
