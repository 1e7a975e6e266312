package reports

import (
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

const expireEvery = time.Second

// A calendar tells the time and the retention as the middle node has them.
// One node with a wild clock or a mistyped flag must not expire everything.
type calendar struct {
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

func (c *calendar) hear(id int, theirs time.Time, retention, took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.heard == nil {
		c.heard = map[int]reading{}
	}
	c.heard[id] = reading{time.Now(), theirs, retention, took}
}

// times returns the agreed time, and the time before which reports expire. Between two middle
// values, it takes the one that keeps reports longer.
func (c *calendar) times(retention time.Duration) (now, horizon int64) {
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

// NoteUntold says that the webhook of every report before a position has been sent. While this node leads, that is
// kept in the store, for a coordinator with a new disk to go on from.
func (s *Store) NoteUntold(first archive.Position) { s.untold.Store(uint64(first)) }

// expire has the leader delete old reports, through the log so that all nodes delete the same ones.
// The same entry says how far its webhooks have got.
func (s *Store) expire() {
	for more := false; more || s.sleep(expireEvery); {
		if more = false; s.leader() != s.config.ID {
			continue
		}
		outcome, err := s.commit(archive.Command{Expire: true, Lapse: s.Dates().Earliest.UnixMilli(), Untold: archive.Position(s.untold.Load())}, nil)
		more = err == nil && outcome.MoreExpired
	}
}
