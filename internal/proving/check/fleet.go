package check

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// A FleetScore sums up a fleet run's calls and relays.
type FleetScore struct {
	Calls    int            `json:"calls"`
	Media    map[string]int `json:"media"` // calls, by how their media was carried
	Unseated int            `json:"unseated"`
	Hit      int            `json:"hit"`
	// HitRefusedPct is the share of hit calls that were refused at least once.
	HitRefusedPct float64 `json:"hit_refused_pct"`
	HitBadPct     float64 `json:"hit_bad_pct"`
	OtherBadPct   float64 `json:"other_bad_pct"`
	// Failover is by how the hit calls' media was carried.
	Failover    map[string]Spread `json:"failover"`
	HitMovesP99 int               `json:"hit_moves_p99"`
	// EventMovesP99 counts only the moves that a hit call made for its costliest event.
	EventMovesP99 int `json:"event_moves_p99"`
	SetupP99Ms    int `json:"setup_p99_ms"`
	Reports       int `json:"reports"` // acknowledged
	// FullestPct is the greatest share of its capacity that any relay held.
	FullestPct float64 `json:"fullest_pct"`
	// SeatsRanShort is set if a fault left fewer seats than there were calls.
	SeatsRanShort bool `json:"seats_ran_short"`
	// NoRelaySeconds is the longest that a failover had to wait for any relay at all to be up. It excuses nothing.
	NoRelaySeconds float64 `json:"no_relay_seconds,omitempty"`
}

// A Spread sums up a list of times.
type Spread struct {
	Count int `json:"count"`
	P50Ms int `json:"p50_ms"`
	P99Ms int `json:"p99_ms"`
	MaxMs int `json:"max_ms"`
}

func spreadOf(ms []int) Spread {
	slices.Sort(ms)
	return Spread{len(ms), Percentile(ms, 50), Percentile(ms, 99), Percentile(ms, 100)}
}

func (c *checker) fleet() {
	c.Fleet = &FleetScore{Media: map[string]int{}, Failover: map[string]Spread{}}
	c.fleetSeats()
	seats := c.vacancies()
	c.Fleet.SeatsRanShort = c.Fleet.SeatsRanShort || seats.ranOut(c.faults)
	c.eventsApplied(nil)

	var calls []record.Call
	var acked []string
	for _, name := range slices.Sorted(maps.Keys(c.run)) {
		for _, call := range record.All[record.Call](c.run[name]) {
			calls, acked = append(calls, call), append(acked, call.Acked...)
			c.fleetCall(call, seats)
		}
	}
	if len(calls) == 0 {
		c.breaks("run", "calls.jsonl has no calls")
	}
	c.listings(acked, func(id string) bool { return strings.Contains(id, "/") })
	c.Fleet.Reports = len(acked)
	c.BadPct = c.Fleet.sumUp(calls)
}

func (c *checker) fleetCall(call record.Call, seats vacancies) {
	excused := func() bool {
		return c.Fleet.SeatsRanShort && call.Refusals > 0 && seats.scarce(float64(call.ResumedMs-call.FailoverMs)/1000, float64(call.ResumedMs)/1000)
	}
	if call.Hit && float64(call.FailoverMs) > 1000*failoverLimit && !excused() {
		c.breaks("failover", "%s took %d ms to resume", call.Call, call.FailoverMs)
	}
	if call.Dropped {
		c.breaks("capacity", "%s was dropped without being told", call.Call)
	}
	for _, promise := range call.Broken {
		c.breaks(promise, "in %s", call.Call)
	}
}

// fleetSeats replays every relay, and finds whether each fault left a seat for every call.
func (c *checker) fleetSeats() {
	spare := make([]int, len(c.faults))
	for _, relay := range c.scenario.AllRelays() {
		t := c.replay(relay)
		c.Fleet.FullestPct = max(c.Fleet.FullestPct, percent(t.peak, t.capacity))
		for i, f := range c.faults {
			if !c.faults.down(f.t, f.t+failoverLimit)[relay.ID] {
				spare[i] += t.capacity - t.heldAt[i]
			} else if slices.ContainsFunc(c.faults, func(g fault) bool {
				// The calls of every relay that fails at once, or before this failover's time is up, need a seat too.
				return g.silences() && f.t <= g.t && g.t < f.t+failoverLimit && slices.Contains(g.Hit, relay.ID)
			}) && !c.faults.silenced(f.t - 1e-6)[relay.ID] || slices.Contains(f.Hit, relay.ID) {
				spare[i] -= t.heldAt[i]
			}
		}
	}
	for i, f := range c.faults {
		c.Fleet.SeatsRanShort = c.Fleet.SeatsRanShort || f.silences() && spare[i] < 0
	}
	c.Fleet.NoRelaySeconds = c.noRelay()
}

// silenced returns the relays that pass nothing at a moment.
func (fs faults) silenced(at float64) map[string]bool {
	return fs.undrained().down(at, at)
}

// undrained leaves out the drains: a relay that drains still takes a failover.
func (fs faults) undrained() faults {
	return slices.DeleteFunc(slices.Clone(fs), func(f fault) bool { return f.Do == scenario.Drain })
}

// noRelay returns the longest time from a fault, by way of every relay being down within its failover, to one being up again.
func (c *checker) noRelay() (longest float64) {
	dark := func(at float64) bool {
		down := c.faults.silenced(at)
		return !slices.ContainsFunc(c.scenario.AllRelays(), func(r scenario.Relay) bool { return !down[r.ID] })
	}
	for _, f := range c.faults {
		began := slices.IndexFunc(c.faults, func(g fault) bool { return f.t <= g.t && g.t < f.t+failoverLimit && dark(g.t) })
		if !f.silences() || began < 0 {
			continue
		}
		end := c.scenario.Duration.Seconds()
		if i := slices.IndexFunc(c.faults[began:], func(g fault) bool { return !dark(g.t) }); i >= 0 {
			end = c.faults[began+i].t
		}
		longest = max(longest, end-f.t)
	}
	return longest
}

// sumUp fills in the figures about calls, and returns their mean bad seconds.
func (f *FleetScore) sumUp(calls []record.Call) float64 {
	var hitBad, otherBad []float64
	var moves, eventMoves, setups []int
	failovers := map[string][]int{}
	refused := 0
	for _, call := range calls {
		f.Media[call.Media]++
		if !call.Seated {
			f.Unseated++
		}
		if call.SetupMs != nil {
			setups = append(setups, *call.SetupMs)
		}
		if !call.Hit {
			otherBad = append(otherBad, call.BadPct)
			continue
		}
		hitBad, moves = append(hitBad, call.BadPct), append(moves, call.Moves)
		eventMoves = append(eventMoves, cmp.Or(call.EventMoves, call.Moves))
		failovers[call.Media] = append(failovers[call.Media], call.FailoverMs)
		refused += min(1, call.Refusals)
	}
	for media, ms := range failovers {
		f.Failover[media] = spreadOf(ms)
	}
	slices.Sort(moves)
	slices.Sort(eventMoves)
	slices.Sort(setups)
	f.Calls, f.Hit, f.HitRefusedPct = len(calls), len(hitBad), percent(refused, len(hitBad))
	f.HitBadPct, f.OtherBadPct = hundredths(mean(hitBad)), hundredths(mean(otherBad))
	f.HitMovesP99, f.EventMovesP99, f.SetupP99Ms = Percentile(moves, 99), Percentile(eventMoves, 99), Percentile(setups, 99)
	return hundredths(mean(append(hitBad, otherBad...)))
}
