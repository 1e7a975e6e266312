package reports

import (
	"slices"
	"time"
)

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
func (s *Store) Dates() Dates {
	d := s.peers.calendar.dates(time.Now().Add(s.config.Skew).Round(0))
	if s.waiting.Load() != nil {
		d.Earliest = time.Unix(0, 0)
	}
	return d
}

func (c *calendar) dates(own time.Time) Dates {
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
