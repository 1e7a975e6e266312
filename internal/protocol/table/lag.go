package table

import (
	"cmp"
	"time"
)

// A relay cannot see a queue that lies before its machine, as in its host or its rack. So coordinators time each relay. They hold its wait beyond
// its shortest trip against the least in its region, which cancels their own slowness and that of the way there. See journal/slow-relays.md.

const (
	// TimeEvery is how often a coordinator times a relay.
	TimeEvery = 2 * time.Second
	// lagging is how much longer than its neighbour a relay must make them wait, twice running: over a third of a frame's deadline.
	lagging = 150 * time.Millisecond
	// timingLife allows for some that are lost.
	timingLife = 5 * TimeEvery
)

// A timing has a relay's last two round trips, the newer of which ended at a time, and its shortest.
type timing struct {
	trips     [2]time.Duration
	least, at time.Duration
}

// Timed takes the round trip of a knock that a relay has just answered.
func (t *Table) Timed(now time.Duration, id string, trip time.Duration) {
	if i, found := t.find(id); found {
		was := t.rows[i].timing
		t.rows[i].timing = timing{[2]time.Duration{trip, was.trips[0]}, min(cmp.Or(was.least, trip), trip), now}
	}
}

// markLagging takes the table's entries, in its order.
func (t *Table) markLagging(now time.Duration, entries []Entry) {
	quickest := map[string]time.Duration{}
	for _, r := range t.rows {
		// By its worse trip, so that trouble which a whole region shares is not laid on whichever relay was timed first.
		wait := max(r.timing.trips[0], r.timing.trips[1]) - r.timing.least
		if least, known := quickest[r.Region]; r.timing.fresh(now) && (!known || wait < least) {
			quickest[r.Region] = wait
		}
	}
	for i, r := range t.rows {
		wait := min(r.timing.trips[0], r.timing.trips[1]) - r.timing.least
		entries[i].Lagging = r.timing.fresh(now) && wait > quickest[r.Region]+lagging
	}
}

func (t timing) fresh(now time.Duration) bool { return t.at != 0 && now-t.at <= timingLife }
