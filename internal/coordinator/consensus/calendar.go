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
	// agreed is the date as most of the cluster's clocks last had it. Nodes pass it on, so it lasts while any of them runs.
	agreed reading
}

// freshFor is several rounds of asking. An older reading is carried on by this machine's clock, and so is no witness of its own.
const freshFor = 10 * time.Second

type reading struct {
	// at is by this node's monotonic clock, which setting the date does not move.
	at, theirs time.Time
	retention  time.Duration
	// took is the round trip, and so the most that theirs was out of date.
	took time.Duration
	// missed is set once a later question has had no answer.
	missed bool
}

func (r reading) fresh() bool { return !r.missed && time.Since(r.at) < freshFor }

// least is what the clock reads by now, or zero for no reading.
func (r reading) least() time.Time {
	if r.theirs.IsZero() {
		return time.Time{}
	}
	return r.theirs.Add(time.Since(r.at)).Round(0)
}

// stoodStill reports whether a reading is old, and behind the agreed date, as when this machine has been paused since.
func (c *Calendar) stoodStill(r reading) bool {
	return !r.fresh() && c.agreed.least().Sub(r.least().Add(r.took)) > time.Minute
}

// recall notes a peer's agreed date. The later of two is the better, since it stands still while a machine is paused.
func (c *Calendar) recall(agreed time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if agreed.After(c.agreed.least()) {
		c.agreed = reading{at: time.Now(), theirs: agreed}
	}
}

// Hear notes what a peer said, in an answer that took some time.
func (c *Calendar) Hear(id int, theirs time.Time, retention, took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.heard == nil {
		c.heard = map[int]reading{}
	}
	c.heard[id] = reading{at: time.Now(), theirs: theirs, retention: retention, took: took}
}

// miss notes that a peer did not answer. Its last reading may be from before a pause, however recent it seems.
func (c *Calendar) miss(id int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r, ok := c.heard[id]; ok {
		r.missed = true
		c.heard[id] = r
	}
}

// Times returns the agreed time, and the time before which reports expire. Between two middle
// values, it takes the one that keeps reports longer. So the agreed date stands in for a reading that stood still only in the first.
func (c *Calendar) Times(retention time.Duration) (now, horizon int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	own := time.Now().UnixMilli()
	clocks, mended, retentions := []int64{own}, []int64{own}, []time.Duration{retention}
	for _, r := range c.heard {
		clocks, retentions = append(clocks, r.least().UnixMilli()), append(retentions, r.retention)
		if c.stoodStill(r) {
			r = c.agreed
		}
		mended = append(mended, r.least().UnixMilli())
	}
	slices.Sort(clocks)
	slices.Sort(mended)
	slices.Sort(retentions)
	n := len(clocks)
	return mended[n/2], clocks[(n-1)/2] - retentions[n/2].Milliseconds()
}

// Dates are what a node makes of its own clock and those that it has heard, so that one wrong clock counts for nothing.
type Dates struct {
	// Now is the node's own date, unless most of the clocks are on one side of it: then it is the middle one. The agreed date breaks a tie.
	Now time.Time
	// If one clock is wrong, the date is between Earliest and Latest. Earliest is the epoch until the node has caught up once.
	Earliest, Latest time.Time
	// Clocks is how many it has heard, its own among them, and Witnesses how many of those are within a minute of Now.
	Clocks, Witnesses int
	// agreed is zero until it knows of a time when most of the cluster's clocks were within a minute.
	agreed time.Time
}

// Dates never blocks.
func (n *Node) Dates() Dates {
	d := n.peers.Calendar.dates(time.Now().Add(n.config.Skew).Round(0), len(n.config.Peers))
	if !n.CaughtUp() {
		d.Earliest = time.Unix(0, 0)
	}
	return d
}

func (c *Calendar) dates(own time.Time, size int) Dates {
	c.mu.Lock()
	defer c.mu.Unlock()
	clocks, fresh, agreed := []time.Time{own}, []time.Time{own}, c.agreed.least()
	for _, r := range c.heard {
		if c.stoodStill(r) {
			continue
		}
		least := r.least()
		clock := clamp(own, least, least.Add(r.took))
		if r.fresh() {
			fresh = append(fresh, clock)
		}
		clocks = append(clocks, clock)
	}
	slices.SortFunc(clocks, time.Time.Compare)
	d := Dates{Earliest: clocks[(len(clocks)-1)/2], Latest: clocks[len(clocks)/2], Clocks: len(clocks)}
	d.breakTie(own, agreed)
	if d.Now = clamp(own, d.Earliest, d.Latest); d.Latest.Sub(own) > time.Second {
		d.Latest = d.Latest.Add(time.Second) // it is the least that a reading allows
	}
	if d.Witnesses = d.near(clocks); d.near(fresh) > size/2 {
		c.agreed = reading{at: time.Now(), theirs: d.Now}
	}
	d.agreed = c.agreed.least()
	return d
}

// near counts the clocks that are within a minute of Now.
func (d *Dates) near(clocks []time.Time) (n int) {
	for _, t := range clocks {
		if t.Sub(d.Now).Abs() < time.Minute {
			n++
		}
	}
	return n
}

// breakTie chooses, of two middle clocks that differ, the one that has kept to the agreed date.
// That date may have stood still with a paused machine, so it never sets a node back from its own.
func (d *Dates) breakTie(own, agreed time.Time) {
	kept := d.Latest
	if d.Earliest.Sub(agreed).Abs() < d.Latest.Sub(agreed).Abs() {
		kept = d.Earliest
	}
	tied, setsBack := d.Latest.Sub(d.Earliest) > time.Minute, kept.Before(clamp(own, d.Earliest, d.Latest))
	if tied && !setsBack && kept.Sub(agreed).Abs() < time.Minute {
		d.Earliest, d.Latest = kept, kept
	}
}

func clamp(t, least, most time.Time) time.Time {
	if t.Before(least) {
		return least
	} else if t.After(most) {
		return most
	}
	return t
}
