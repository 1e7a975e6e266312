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
	removals := lapser{store: s}
	for more := false; more || s.sleep(expireEvery); {
		if more = false; s.leader() != s.config.ID {
			continue
		}
		lapse := removals.lapse(s.noLaterThanBucket(s.Dates().Earliest.UnixMilli()))
		outcome, err := s.commit(archive.Command{Expire: true, Lapse: lapse, Untold: archive.Position(s.untold.Load())}, nil)
		more = err == nil && outcome.MoreExpired
	}
}

// retention is the one that the coordinators agree on, in milliseconds.
func (s *Store) retention() int64 {
	now, horizon := s.peers.Calendar.Times(s.config.Retention)
	return now - horizon
}

// Retention is the one that the coordinators agree on.
func (s *Store) Retention() time.Duration { return time.Duration(s.retention()) * time.Millisecond }

// horizon returns the date before which reports expire.
func (s *Store) horizon() int64 {
	now, horizon := s.peers.Calendar.Times(s.config.Retention)
	return s.noLaterThanBucket(now) - (now - horizon)
}

// noLaterThanBucket bounds a date by the storage's clock, in case most of the coordinators' are ahead. With no bucket, sure.go does.
func (s *Store) noLaterThanBucket(date int64) int64 {
	if s.config.Bucket == nil {
		return date - s.unsure()
	}
	return min(date, s.config.Bucket.Now())
}
