package relay

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/protocol/table"
)

// refusalsKept is the least time for which a refusal counts as recent. The most is twice that.
const refusalsKept = 45 * time.Second

// refusals counts the requests that were turned away, in the order of table.Causes.
type refusals struct {
	total [len(table.Causes)]atomic.Uint64
	// newer is what total was at noted, and older what it was the time before. The relay's lock guards them.
	newer, older [len(table.Causes)]uint64
	noted        time.Duration
}

// TurnedAway counts requests that were refused. The driver calls it for those that never reach the relay. It takes no lock.
func (r *Relay) TurnedAway(why table.Cause, requests uint64) {
	r.refusals.total[slices.Index(table.Causes[:], why)].Add(requests)
}

// Refusals counts all the requests that have been refused.
func (r *Relay) Refusals() map[table.Cause]uint64 {
	counts := make(map[table.Cause]uint64, len(table.Causes))
	for i, why := range table.Causes {
		counts[why] = r.refusals.total[i].Load()
	}
	return counts
}

func (f *refusals) tick(now time.Duration) {
	if now-f.noted < refusalsKept {
		return
	}
	f.older, f.noted = f.newer, now
	for i := range f.newer {
		f.newer[i] = f.total[i].Load()
	}
}

func (f *refusals) lately() (counts map[table.Cause]uint64) {
	for i, why := range table.Causes {
		if n := f.total[i].Load() - f.older[i]; n > 0 {
			if counts == nil {
				counts = map[table.Cause]uint64{}
			}
			counts[why] = n
		}
	}
	return counts
}
