package upgrade

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

// Resumed is the old files of an upgraded folder, with which the old release has run on.
type Resumed struct {
	dir  string
	kept Folder
}

// OpenResumed returns nil unless a folder's old files have entries that its store has not been given.
func OpenResumed(dir string) *Resumed {
	l, _ := readLabel(dir)
	if l.Upgraded == nil || !exists(dir, keptFolder) {
		return nil
	}
	kept := filepath.Join(dir, keptFolder)
	disk := openOldDisk(kept)
	if !disk.Whole || cmp.Or(l.Resumed, l.Upgraded).holds(disk.History) { // one that is not whole was copying from those that are
		disk.close()
		return nil
	}
	return &Resumed{dir, Folder{dir: kept, disk: disk}}
}

// Close may be called at any time but during Hand.
func (r *Resumed) Close() { r.kept.Close() }

// Hand leaves their reports, removals and webhooks for the store to take in. It may be interrupted, and called again.
func (r *Resumed) Hand(ctx context.Context) error {
	draft := filepath.Join(r.dir, draftFolder)
	err := os.RemoveAll(draft)
	if err == nil {
		_, err = reports.Found(draft, 1, func(a *archive.Archive) error {
			if err := r.kept.fill(ctx, a, nil); err != nil {
				return err
			}
			return reports.LeaveForMerging(r.dir, a)
		})
	}
	if err := errors.Join(err, os.RemoveAll(draft), copyWebhooks(r.kept.dir, r.dir)); err != nil {
		return err
	}
	l, _ := readLabel(r.dir)
	l.Format, l.Resumed = archive.Format, &r.kept.disk.History
	return l.write(r.dir)
}
