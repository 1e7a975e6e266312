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

// A queue varies, or is full and drops packets. A longer route does neither, so in time its trip becomes the relay's shortest.
const (
	// The trips must keep within steadyWithin of the first for steadyFor, with none lost.
	steadyWithin, steadyFor = 30 * time.Millisecond, 5 * time.Minute
	// longestRoute is a frame's deadline. A longer trip is slow whatever its cause.
	longestRoute = 400 * time.Millisecond
)

// A timing has a relay's last two round trips and when they ended, the newer first, and its shortest.
type timing struct {
	trips, at [2]time.Duration
	least     time.Duration
	// steady is the trip that all have been near, with none lost, from steadySince on.
	steady, steadySince time.Duration
}

// Timed takes the round trip of a knock that a relay has just answered.
func (t *Table) Timed(now time.Duration, id string, trip time.Duration) {
	i, found := t.find(id)
	if !found {
		return
	}
	r := &t.rows[i]
	r.timing.add(now, trip)
	// Only one that lags is accepted. If a whole region's route grew, the first to be would make the others lag.
	if now-r.timing.steadySince >= steadyFor && trip <= longestRoute && t.lags(now, r) {
		r.timing.least = trip
	}
}

func (t *timing) add(now, trip time.Duration) {
	if oneLost := now-t.at[0] >= 2*TimeEvery; oneLost || t.steady == 0 || (trip-t.steady).Abs() > steadyWithin {
		t.steady, t.steadySince = trip, now
	}
	t.trips, t.at, t.least = [2]time.Duration{trip, t.trips[0]}, [2]time.Duration{now, t.at[0]}, min(cmp.Or(t.least, trip), trip)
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
