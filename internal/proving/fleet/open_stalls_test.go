package fleet

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// Each case plays fleets until one has a call that waits for over 1.5 s. Half of them do, or more.
func TestNoCallOfAFleetInTroubleWaitsLong(t *testing.T) {
	need.Time(t)
	t.Parallel()
	const ms = time.Millisecond
	cut := func(target scenario.Target) scenario.Event {
		return scenario.Event{At: 2 * second, Do: scenario.Cut, Target: target}
	}
	slowDublin := scenario.Event{At: second, Do: scenario.Degrade, Target: "region:dublin", Delay: 600 * ms}
	dialLisbon := scenario.Event{At: 2100 * ms, Do: scenario.Surge, Target: "region:lisbon", Calls: 10, Within: 100 * ms}
	failover := func(c record.Call) int { return c.FailoverMs }
	gap := func(c record.Call) int { return c.LongestGapMs }
	setUp := func(c record.Call) int {
		if c.SetupMs == nil {
			return 0
		}
		return *c.SetupMs
	}
	shortOfCPU := Options{Thin: true, RelayPackets: 300}
	for name, c := range map[string]struct {
		bug, fleet string
		options    Options
		waits      func(record.Call) int
		events     []scenario.Event
	}{
		"a region is lost beside a slow one": {"K71", "swamp", Options{}, failover, []scenario.Event{slowDublin, cut("region:virginia")}},
		"failovers onto relays short of CPU": {"K72", "swamp", shortOfCPU, failover, []scenario.Event{cut("region:virginia")}},
		"gaps on relays short of CPU":        {"K77", "swamp", shortOfCPU, gap, []scenario.Event{cut("region:virginia")}},
		"dialling into a lost region":        {"K94", "small", Options{}, setUp, []scenario.Event{cut("region:lisbon"), cut("coordinator:leader"), dialLisbon}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			need.Fix(t, c.bug)
			s := load(t, c.fleet).Scaled(0.25)
			s.Events, s.FeedbackDelay, s.Duration = c.events, nil, 8*second
			for s.Seed = 1; s.Seed <= 30; s.Seed++ {
				run, _ := judged(t, s, c.options)
				for _, call := range record.All[record.Call](run[record.CallsFile]) {
					if waited := c.waits(call); waited > 1500 {
						t.Fatalf("seed %d: %s waited for %d ms", s.Seed, call.Call, waited)
					}
				}
			}
		})
	}
}
