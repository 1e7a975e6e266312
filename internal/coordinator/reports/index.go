package reports

import (
	"cmp"
	"fmt"
	"math/rand/v2"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
)

// keepIndexing loads the indexes of the files whose records this node never had, and sweeps its own once in 18 hours.
func (s *Store) keepIndexing() {
	misses := 0
	for slice := uint16(rand.Uint32()); s.sleep(watchEvery); slice++ {
		err := s.indexFiles(misses >= readTries)
		if misses++; !sealed.Lost(err) {
			misses = 0
		}
		if err == nil {
			s.indexing.Store(nil)
			s.disk.note(s.disk.Change(func() error { return s.disk.archive.SweepIndex(slice) }))
		} else if s.indexing.Swap(&err) == nil && s.ctx.Err() == nil {
			s.config.Log.Error("sealed reports cannot be indexed, so this coordinator cannot answer for them", "why", err.Error())
		}
	}
}

// indexFiles may be told to go on without an index that is nowhere to be had, so that one lost file does not shut the store.
func (s *Store) indexFiles(passLost bool) error {
	for state := s.disk.archive.State(); state.Indexed < min(state.Dropped, state.Files) && s.ctx.Err() == nil; state = s.disk.archive.State() {
		file, err := s.disk.archive.FileAt(state.Indexed + 1)
		if s.disk.note(err) != nil || file.Name == "" {
			return err
		}
		index, err := s.indexOf(file)
		if passLost && sealed.Lost(err) {
			survey, unlisted := s.config.Bucket.Survey(s.ctx)
			index, err = archive.LostIndex, cmp.Or(unlisted, s.wrongFolder(survey))
		}
		if err != nil {
			return err
		}
		if err := s.disk.note(s.disk.Change(func() error { return s.disk.archive.Index(file, index) })); err != nil {
			return err
		}
	}
	return nil
}

// indexOf turns to the other coordinators last, since that costs one of them a pass through its whole index.
func (s *Store) indexOf(file archive.File) ([]byte, error) {
	if file.IsGap() {
		return nil, nil
	}
	index, err := s.config.Bucket.Index(s.ctx, file)
	if err == nil {
		return index, nil
	}
	index, unread := s.config.Bucket.Reindex(s.ctx, file)
	if unread == nil {
		s.config.Log.Warn("made an index again from its file", "why", err.Error())
		return index, nil
	}
	if err = fmt.Errorf("%v; and %w", err, unread); sealed.Lost(unread) {
		if index = s.peers.index(s.ctx, s.disk.archive.State().Cluster, file); index != nil {
			s.config.Log.Warn("copied an index from another coordinator", "why", err.Error())
			return index, nil
		}
	}
	return nil, err
}

// unindexed says which file is lost with its index, if any is. It may hold any report.
func (s *Store) unindexed() error {
	parts, err := s.disk.archive.Unindexed()
	if s.disk.note(err) != nil || len(parts) == 0 {
		return err
	}
	return fmt.Errorf("%s is lost with its index, so a report that is not found may be in it: put it back. "+
		"Reports of tokens as old wait for that, or for an empty object named %s in the bucket's folder", parts[0].File.Name, sealed.GivenUpName(parts[0].File.Name))
}

// mendIndex indexes any such file that has come back.
func (s *Store) mendIndex() {
	parts, _ := s.disk.archive.Unindexed()
	for _, part := range parts {
		if index, err := s.config.Bucket.Reindex(s.ctx, part.File); err == nil {
			s.disk.note(s.disk.Change(func() error { return s.disk.archive.Index(part.File, index) }))
		}
	}
}
