package table

import (
	"cmp"
	"time"
)

// A relay cannot see a queue that lies before its machine, as in its host or its rack. So coordinators time each relay. They hold its wait beyond
// its shortest trip against its neighbours' in the region, which cancels their own slowness and that of the way there. See journal/slow-relays.md.

const (
	// TimeEvery is how often a coordinator times a relay.
	TimeEvery = 2 * time.Second
	// lagging is how much longer than its neighbour a relay must make them wait, twice running: over a third of a frame's deadline.
	lagging = 150 * time.Millisecond
	// timingLife allows for some that are lost.
	timingLife = 5 * TimeEvery
)

// A timing has a relay's last two round trips and when they ended, the newer first, and its shortest.
type timing struct {
	trips, at [2]time.Duration
	least     time.Duration
}

// Timed takes the round trip of a knock that a relay has just answered.
func (t *Table) Timed(now time.Duration, id string, trip time.Duration) {
	if i, found := t.find(id); found {
		was := t.rows[i].timing
		t.rows[i].timing = timing{[2]time.Duration{trip, was.trips[0]}, [2]time.Duration{now, was.at[0]}, min(cmp.Or(was.least, trip), trip)}
	}
}

// lags reports whether a relay has twice been slow, and a neighbour has been prompt since the first time.
func (t *Table) lags(now time.Duration, r *row) bool {
	wait := min(r.timing.trips[0], r.timing.trips[1]) - r.timing.least
	if wait <= lagging || now-r.timing.at[0] > timingLife {
		return false
	}
	for i := range t.rows {
		other := &t.rows[i].timing
		if t.rows[i].Region == r.Region && other.at[0] > r.timing.at[1] && other.trips[0]-other.least < wait-lagging {
			return true
		}
	}
	return false
}
