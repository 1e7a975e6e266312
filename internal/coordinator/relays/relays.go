// Package relays is a coordinator's table of the fleet. It is apart from any roster, since every cell uses the same relays.
package relays

import (
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/protocol/table"
)

const (
	// outlookLife is how long one sorting of the table serves a region's calls.
	outlookLife = 100 * time.Millisecond
	// maxOutlooks bounds the cache, since parties name their own regions.
	maxOutlooks = 256
)

// A Table has each relay's last word, and the fleet as each region sees it. It is safe for concurrent use.
type Table struct {
	distances table.Distances

	mu       sync.Mutex
	table    table.Table
	outlooks map[viewpoint]*table.Outlook
	// stale is when the outlooks must be made anew.
	stale time.Duration
	// listed is the relays that the outlooks know of.
	listed map[string]bool
}

type viewpoint struct {
	from string
	only table.Regions
}

// New returns a Table with no relay. With no distances, all other regions count as equally near.
func New(distances table.Distances) *Table {
	return &Table{distances: distances, outlooks: map[viewpoint]*table.Outlook{}}
}

// Put takes the state of a relay, which must have proved that it is e.ID.
func (t *Table) Put(now time.Duration, e table.Entry) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.listed[e.ID] {
		t.stale = now // a new relay is offered at once
	}
	return t.table.Put(now, e)
}

// Timed takes the round trip of a knock that a relay has just answered.
func (t *Table) Timed(now time.Duration, id string, trip time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.table.Timed(now, id, trip)
}

// Remove stops offering a relay.
func (t *Table) Remove(id string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.table.Remove(id)
}

// Clear forgets every relay, for when the clock has stepped.
func (t *Table) Clear() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.table, t.stale, t.listed = table.Table{}, 0, nil
}

// Entries lists the relays by ID.
func (t *Table) Entries(now time.Duration) []table.Entry {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.table.Entries(now)
}

// Outlook returns the fleet as seen from a region, or the part of it that is in some.
func (t *Table) Outlook(now time.Duration, region string, only table.Regions) *table.Outlook {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now >= t.stale || len(t.outlooks) >= maxOutlooks {
		clear(t.outlooks)
		t.stale = now + outlookLife
	}
	o := t.outlooks[viewpoint{region, only}]
	if o == nil {
		entries := t.table.Entries(now)
		t.listed = make(map[string]bool, len(entries))
		for _, e := range entries {
			t.listed[e.ID] = true
		}
		entries = slices.DeleteFunc(entries, func(e table.Entry) bool { return !only.Allow(e.Region) })
		o = table.NewOutlook(entries, region, t.distances)
		t.outlooks[viewpoint{region, only}] = o
	}
	return o
}
