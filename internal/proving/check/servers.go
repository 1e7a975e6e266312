package check

import (
	"slices"

	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// A tenancy is what replaying one relay's records shows.
type tenancy struct {
	admitted, peak int
	capacity       int   // as last declared
	heldAt         []int // seats in use just before each of the run's faults
}

// replay follows a relay's seats, and holds them to the lesser of its declared capacity and the scenario's.
func (c *checker) replay(relay scenario.Relay) tenancy {
	t := tenancy{capacity: relay.Most()}
	seats := map[string]bool{}
	for _, entry := range c.run[record.RelayFile(relay.ID)] {
		at := c.since(entry.Micros)
		for len(t.heldAt) < len(c.faults) && c.faults[len(t.heldAt)].t <= at {
			t.heldAt = append(t.heldAt, len(seats))
		}
		switch line := entry.Line.(type) {
		case record.Up:
			clear(seats)
			t.capacity = min(relay.Most(), line.Capacity)
		case record.Release:
			delete(seats, line.Call)
		case record.Admit:
			seats[line.Call] = true
			t.admitted, t.peak = t.admitted+1, max(t.peak, len(seats))
			if len(seats) > t.capacity {
				c.breaks("capacity", "relay %s holds %d calls at %.2f s", relay.ID, len(seats), at)
			}
		}
	}
	for len(t.heldAt) < len(c.faults) {
		t.heldAt = append(t.heldAt, len(seats))
	}
	return t
}

func (c *checker) relays(streams []*stream) {
	var carriers []string
	for _, s := range streams {
		for _, path := range s.usedPaths() {
			carriers = append(carriers, relaysOf(path)...)
		}
	}
	for _, relay := range c.scenario.Relays {
		if c.replay(relay).admitted == 0 && slices.Contains(carriers, relay.ID) {
			c.breaks("capacity", "relay %s carried a call that it never admitted", relay.ID)
		}
	}
	for _, party := range c.scenario.Parties {
		for _, refused := range record.All[record.Refused](c.run[party.ID]) {
			if refused.RetryAfterMs <= 0 {
				c.breaks("capacity", "relay %s refused %s without a retry hint", refused.Relay, party.ID)
			}
		}
	}
}

func (c *checker) reports() {
	var acked []string
	for _, party := range c.scenario.Parties {
		before := len(acked)
		for _, r := range record.All[record.Report](c.run[party.ID]) {
			if r.State == record.Acked && !slices.Contains(acked[before:], r.ID) {
				acked = append(acked, r.ID)
			}
		}
		if len(acked) == before && !c.faults.gone(party.ID) {
			c.breaks("report", "%s's report was never acknowledged", party.ID)
		}
	}
	c.listings(acked, func(id string) bool {
		_, party := report.Split(id)
		return c.scenario.Party(party) != nil
	})
}

// listings checks that every coordinator that answered lists each acknowledged report once, and nothing absurd.
func (c *checker) listings(acked []string, plausible func(id string) bool) {
	answered := false
	for _, listing := range record.All[record.Listing](c.run[record.StoreFile]) {
		if listing.IDs == nil && listing.Error != "" {
			continue
		}
		answered = true
		times := make(map[string]int, len(listing.IDs))
		for _, id := range listing.IDs {
			times[id]++
		}
		if len(times) != len(listing.IDs) || slices.ContainsFunc(listing.IDs, func(id string) bool { return !plausible(id) }) {
			c.breaks("report", "coordinator %d lists a report twice, or one that is not CALL/PARTY", listing.Coordinator)
		}
		for _, id := range acked {
			if times[id] != 1 {
				c.breaks("report", "coordinator %d lists %s %d times", listing.Coordinator, id, times[id])
			}
		}
	}
	if !answered {
		c.breaks("report", "no coordinator listed its reports")
	}
}
