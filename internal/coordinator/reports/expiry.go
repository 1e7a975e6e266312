package reports

import (
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

const expireEvery = time.Second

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
