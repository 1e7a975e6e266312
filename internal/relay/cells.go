package relay

import (
	"maps"
	"sync"
	"time"
)

// A relay hears of a call's removals only from that call's cell of coordinators. So it may be cut off for some seats and not for others.

// cellsDue has when each cell should have answered again. It is safe for concurrent use.
type cellsDue struct {
	mu  sync.Mutex
	due map[string]time.Duration
}

// HeardCell takes a coordinator's word on which cell it is of, and which others there are.
func (r *Relay) HeardCell(now time.Duration, cell string, others map[string][]string) {
	c := &r.notifications.cells
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.due == nil {
		c.due = map[string]time.Duration{}
	}
	c.due[cell] = now + notificationLife
	for other := range others {
		if _, known := c.due[other]; !known {
			c.due[other] = now + notificationLife
		}
	}
}

// silent returns the cells that are overdue, once they have been given as much longer as the relay is late.
func (c *cellsDue) silent(now, late time.Duration) (cells map[string]time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for cell, due := range c.due {
		c.due[cell] = min(due+max(late, 0), now+notificationLife)
	}
	if len(c.due) > 1 { // one alone is silent only when all are
		cells = maps.Clone(c.due)
		maps.DeleteFunc(cells, func(_ string, due time.Duration) bool { return now <= due })
	}
	return cells
}
