package fleet

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// twoRegions has two relays in each of two regions, which hold 70% of their capacity.
func twoRegions(t *testing.T, squeezed int, e scenario.Event, lasting time.Duration) *scenario.Scenario {
	s := only(small(t), e, lasting)
	s.Fleet.Calls, s.Fleet.DirectShare, s.Fleet.Access, s.Fleet.Regions = 112, 0, nil, s.Fleet.Regions[:2]
	for i := range s.Fleet.Regions {
		r := &s.Fleet.Regions[i]
		r.Relays, r.Capacity, r.Squeezed, r.Share = 2, 40, squeezed, 1
	}
	return s
}

func TestEveryCallOutlivesTheLossOfHalfAFleetThatGivesWay(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := twoRegions(t, 60, scenario.Event{At: 2 * time.Second, Do: scenario.Kill, Target: scenario.Target("region:" + small(t).Fleet.Regions[0].Name)}, 12*time.Second)
	run, rates, err := Run(t.Context(), s, Options{Scale: 1, Whole: 4})
	if err != nil {
		t.Fatal(err)
	}
	verdict, err := check.Run(s, run)
	if err != nil || verdict.Err() != nil {
		t.Fatal(err, verdict.Err())
	}
	if verdict.Fleet.Hit < 40 {
		t.Errorf("only %d calls were hit", verdict.Fleet.Hit)
	}
	if q := rates.Squeeze; q.MostUnder < 0.9 || q.Busiest > 1 {
		t.Errorf("the relays gave way so: %+v", q)
	}
	for _, c := range record.All[record.Call](run[record.CallsFile]) {
		// The relay drops what is sent over a ceiling, so a whole call that ignored its own would freeze.
		if froze := c.Seated && c.LongestGapMs > max(c.FailoverMs, 300); c.FailoverMs > 1500 || c.Media == "packets" && froze {
			t.Errorf("%s took %d ms to resume, and had a gap of %d ms", c.Call, c.FailoverMs, c.LongestGapMs)
		}
	}
}

func TestASlowRelaysEmptySeatsDrawNoNewCall(t *testing.T) {
	need.Time(t)
	t.Parallel()
	region := small(t).Fleet.Regions[0].Name
	s := twoRegions(t, 0, scenario.Event{At: time.Second, Do: scenario.Degrade, Target: scenario.Target(region + "-0"), Delay: 500 * time.Millisecond}, 16*time.Second)
	s.Fleet.Calls = 60
	s.Events = append(s.Events, scenario.Event{At: 11 * time.Second, Do: scenario.Surge, Target: scenario.Target("region:" + region), Calls: 20, Within: time.Second})
	run, _ := judged(t, s, Options{NoStalls: true})
	for at, admit := range record.All[record.Admit](run[record.RelayFile(region+"-0")]) {
		if since := time.Duration(at)*time.Microsecond - start; since > 11*time.Second {
			t.Errorf("%s came to the slow relay at %v", admit.Call, since)
		}
	}
}
