package check

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/harborline/harborline/internal/proving/record"
)

// A vacancy is how the relays that pass packets stand, from a moment until the next.
type vacancy struct {
	from float64
	// free says that one has a seat. Otherwise exhausted says that no call holds two, so that none could be freed.
	free, exhausted bool
}

type vacancies []vacancy

// vacancies replays all the relays together.
func (c *checker) vacancies() (all vacancies) {
	type change struct {
		at    float64
		relay string // or "" for a fault
		line  record.Line
	}
	var changes []change
	for _, f := range c.faults {
		changes = append(changes, change{at: f.t})
	}
	capacity, seats := map[string]int{}, map[string]map[string]bool{}
	for _, relay := range c.scenario.AllRelays() {
		capacity[relay.ID], seats[relay.ID] = relay.Most(), map[string]bool{}
		for _, entry := range c.run[record.RelayFile(relay.ID)] {
			changes = append(changes, change{c.since(entry.Micros), relay.ID, entry.Line})
		}
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	var down map[string]bool
	for _, e := range changes {
		switch line := e.line.(type) {
		case nil:
			down = c.faults.undrained().inForce(e.at)
		case record.Up:
			clear(seats[e.relay])
		case record.Admit:
			seats[e.relay][line.Call] = true
		case record.Release:
			delete(seats[e.relay], line.Call)
		default:
			continue
		}
		now, held := vacancy{from: e.at}, 0
		for id, most := range capacity {
			if !down[id] {
				now.free, held = now.free || len(seats[id]) < most, held+len(seats[id])
			}
		}
		if !now.free && held > 0 {
			calls := map[string]bool{}
			for id := range seats {
				if !down[id] {
					maps.Copy(calls, seats[id])
				}
			}
			now.exhausted = len(calls) == held
		}
		if n := len(all); n == 0 || all[n-1].free != now.free || all[n-1].exhausted != now.exhausted {
			all = append(all, now)
		}
	}
	return all
}

// during yields the vacancies between two times, each with how long it lasted there.
func (vs vacancies) during(from, to float64) iter.Seq2[vacancy, float64] {
	return func(yield func(vacancy, float64) bool) {
		for i, v := range vs {
			until := math.Inf(1)
			if i+1 < len(vs) {
				until = vs[i+1].from
			}
			if lasted := min(until, to) - max(v.from, from); lasted > 0 && !yield(v, lasted) {
				return
			}
		}
	}
}

// ranOut reports that every seat was taken, each by another call, before some failover's time was up.
func (vs vacancies) ranOut(fs faults) bool {
	for _, f := range fs {
		for v := range vs.during(f.t, f.t+failoverLimit) {
			if f.silences() && v.exhausted {
				return true
			}
		}
	}
	return false
}

// scarce reports that, between two times, seats ran out, and there was never a free one for as long as a failover may take.
func (vs vacancies) scarce(from, to float64) (ranOut bool) {
	for v, lasted := range vs.during(from, to) {
		if v.free && lasted >= failoverLimit {
			return false
		}
		ranOut = ranOut || !v.free
	}
	return ranOut
}
