package consensus

import (
	"slices"
	"sync"
	"time"
)

// A Calendar tells the time and the retention as the middle node has them.
// One node with a wild clock or a mistyped flag must not expire everything.
type Calendar struct {
	mu    sync.Mutex
	heard map[int]reading
}

type reading struct {
	// at is by this node's monotonic clock, which setting the date does not move.
	at, theirs time.Time
	retention  time.Duration
	// took is the round trip, and so the most that theirs was out of date.
	took time.Duration
}

// Hear notes what a peer said, in an answer that took some time.
func (c *Calendar) Hear(id int, theirs time.Time, retention, took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.heard == nil {
		c.heard = map[int]reading{}
	}
	c.heard[id] = reading{time.Now(), theirs, retention, took}
}

// Times returns the agreed time, and the time before which reports expire. Between two middle
// values, it takes the one that keeps reports longer.
func (c *Calendar) Times(retention time.Duration) (now, horizon int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	clocks, retentions := []int64{time.Now().UnixMilli()}, []time.Duration{retention}
	for _, r := range c.heard {
		clocks = append(clocks, r.theirs.Add(time.Since(r.at)).UnixMilli())
		retentions = append(retentions, r.retention)
	}
	slices.Sort(clocks)
	slices.Sort(retentions)
	n := len(clocks)
	return clocks[n/2], clocks[(n-1)/2] - retentions[n/2].Milliseconds()
}

// Dates are what a node makes of its own clock and those that it has heard, so that one wrong clock counts for nothing.
type Dates struct {
	// Now is the node's own date, unless most of the clocks are on one side of it: then it is the middle one.
	Now time.Time
	// If one clock is wrong, the date is between Earliest and Latest. Earliest is the epoch until the node has caught up once.
	Earliest, Latest time.Time
	// Clocks is how many it has heard, its own among them, and Witnesses how many of those are within a minute of Now.
	Clocks, Witnesses int
}

// Dates never blocks.
func (n *Node) Dates() Dates {
	d := n.peers.Calendar.dates(time.Now().Add(n.config.Skew).Round(0))
	if !n.CaughtUp() {
		d.Earliest = time.Unix(0, 0)
	}
	return d
}

func (c *Calendar) dates(own time.Time) Dates {
	c.mu.Lock()
	defer c.mu.Unlock()
	clocks := []time.Time{own}
	for _, r := range c.heard {
		least := r.theirs.Add(time.Since(r.at)).Round(0)
		clocks = append(clocks, clamp(own, least, least.Add(r.took)))
	}
	slices.SortFunc(clocks, time.Time.Compare)
	d := Dates{Earliest: clocks[(len(clocks)-1)/2], Latest: clocks[len(clocks)/2], Clocks: len(clocks)}
	if d.Now = clamp(own, d.Earliest, d.Latest); d.Latest.Sub(own) > time.Second {
		d.Latest = d.Latest.Add(time.Second) // it is the least that a reading allows
	}
	for _, t := range clocks {
		if t.Sub(d.Now).Abs() < time.Minute {
			d.Witnesses++
		}
	}
	return d
}

func clamp(t, least, most time.Time) time.Time {
	if t.Before(least) {
		return least
	} else if t.After(most) {
		return most
	}
	return t
}
