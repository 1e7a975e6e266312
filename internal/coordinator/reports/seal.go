package reports

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
)

const (
	// DefaultSealAfter is how long reports stay in Raft, if there is a bucket.
	DefaultSealAfter = 24 * time.Hour
	// sealRetry is the longest wait after a failure, each of which costs the making of a file.
	sealRetry = time.Minute
	// lineageBits of a cluster's id are kept through a restore, so that it still knows its old files.
	lineageBits = 32
)

// period is the time that one file may span.
func (s *Store) period() time.Duration { return min(time.Hour, s.config.SealAfter) }

// keepSealing has the leader move old reports into the bucket, and delete the files that no manifest names.
//
// A file is uploaded, read back, and only then named in the log; applying that entry is what deletes its records.
// After a crash at any step the next leader makes the same file again, or sweeps away the one that differs.
func (s *Store) keepSealing() {
	var swept time.Time
	for pause, failures := watchEvery, 0; s.sleep(pause); {
		if pause = watchEvery; s.leader() != s.config.ID || s.shut() != nil {
			swept = time.Time{}
			s.sealing.Store(nil)
			continue
		}
		more, err := s.sealOne()
		if err == nil && time.Since(swept) > s.period() {
			if err = s.config.Bucket.Sweep(s.ctx, s.unwanted); err == nil {
				swept = time.Now()
			}
		}
		if err != nil && s.leader() == s.config.ID {
			s.config.Log.Error("old reports cannot be sealed, and stay on the coordinators' disks", "why", err.Error())
			s.sealing.Store(&err)
			pause, failures = min(watchEvery<<min(failures, 6), sealRetry, s.period()), failures+1
			continue
		}
		s.sealing.Store(nil)
		if failures = 0; more {
			pause = 0
		}
	}
}

// sealOne seals the oldest records, once all of their period is old enough, and reports whether there were any.
func (s *Store) sealOne() (bool, error) {
	state, period := s.disk.archive.State(), s.period().Milliseconds()
	draft, end := (*sealed.Draft)(nil), int64(0)
gathering:
	for after := state.Sealed; ; {
		count := archive.Position(archive.GroupRows)
		if draft == nil {
			count = 1
		}
		page, err := s.disk.archive.Page(archive.Want{Files: state.Sealed, Records: after, Count: count, Removals: state.Removed, Stays: state.Opened})
		if s.disk.note(err) != nil || page.Sealed != state.Sealed {
			return false, err
		} else if len(page.Records) == 0 {
			break
		}
		for _, r := range page.Records {
			stored := state.StoredBy(r.Position, r.Stored)
			if draft == nil {
				if end = (stored/period + 1) * period; end > state.Now-s.config.SealAfter.Milliseconds() {
					return false, nil
				}
				draft = sealed.NewDraft()
				draft.Repeats = s.repeats
			}
			// A file ends at a jump, so that the same holds of all its dates.
			if stored >= end || draft.Full() || after == state.JumpedAt && after > state.Sealed {
				break gathering
			} else if err := errors.Join(draft.Add(r), s.ctx.Err()); err != nil {
				return false, err
			}
			after = r.Position
		}
	}
	if draft == nil {
		return false, nil
	}
	file, err := s.config.Bucket.Put(s.ctx, draft, state.Cluster)
	if err == nil {
		_, err = s.commit(archive.Command{Seal: &file}, nil)
	}
	if err == nil {
		s.config.Log.Info("sealed", "reports", file.Last-file.First+1, "bytes", file.Size, "file", file.Name)
	}
	return err == nil, err
}

// unwanted reports whether a file has expired, or can never be committed since another was in its place.
// Both are for ever, so it does not matter how far behind this node is.
func (s *Store) unwanted(name string, cluster uint64, first, last archive.Position) bool {
	state := s.disk.archive.State()
	committed, err := s.disk.archive.FileAt(first)
	if s.disk.note(err) != nil || cluster>>lineageBits != state.Cluster>>lineageBits {
		return false
	}
	// What a cluster sealed before it was restored from an older backup may be the only copy, so it is left to expire.
	// So may what it sealed before all of its disks were put back, and those files bear its own id.
	return last <= state.Expired || cluster == state.Cluster && committed.Name != name && committed.First == first && s.repeats(name)
}

// repeats reports whether the store has a file's last report in the same place, and so all of the file's.
func (s *Store) repeats(name string) bool {
	last, err := s.config.Bucket.Last(s.ctx, name)
	if err != nil {
		return false
	}
	page, err := s.list(s.ctx, last.Position-1)
	return err == nil && len(page.Records) > 0 && page.Records[0].Position == last.Position && page.Records[0].Stored == last.Stored && page.Records[0].ID == last.ID
}

// keepIndexing loads the indexes of the files whose records this node never had, and sweeps its own once in 18 hours.
func (s *Store) keepIndexing() {
	for slice := uint16(rand.Uint32()); s.sleep(watchEvery); slice++ {
		err := s.indexFiles()
		if err == nil {
			s.indexing.Store(nil)
			s.disk.note(s.disk.change(func() error { return s.disk.archive.SweepIndex(slice) }))
		} else if s.indexing.Swap(&err) == nil && s.ctx.Err() == nil {
			s.config.Log.Error("sealed reports cannot be indexed, so this coordinator cannot answer for them", "why", err.Error())
		}
	}
}

func (s *Store) indexFiles() error {
	for state := s.disk.archive.State(); state.Indexed < min(state.Dropped, state.Files) && s.ctx.Err() == nil; state = s.disk.archive.State() {
		file, err := s.disk.archive.FileAt(state.Indexed + 1)
		if s.disk.note(err) != nil || file.Name == "" {
			return err
		}
		index, err := s.indexOf(file)
		if err != nil {
			return err
		}
		if err := s.disk.note(s.disk.change(func() error { return s.disk.archive.Index(file, index) })); err != nil {
			return err
		}
	}
	return nil
}

// indexOf turns to the other coordinators last, since that costs one of them a pass through its whole index.
func (s *Store) indexOf(file archive.File) ([]byte, error) {
	index, err := s.config.Bucket.Index(s.ctx, file)
	if err == nil {
		return index, nil
	}
	index, unread := s.config.Bucket.Reindex(s.ctx, file)
	if unread == nil {
		s.config.Log.Warn("made an index again from its file", "why", err.Error())
		return index, nil
	}
	if err = fmt.Errorf("%w; and %w", err, unread); sealed.Lost(unread) {
		if index = s.peers.index(s.ctx, s.disk.archive.State().Cluster, file); index != nil {
			s.config.Log.Warn("copied an index from another coordinator", "why", err.Error())
			return index, nil
		}
	}
	return nil, err
}
