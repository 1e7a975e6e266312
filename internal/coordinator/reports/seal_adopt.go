package reports

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
	"github.com/harborline/harborline/internal/sys/durable"
)

// A cluster's files are one chain, through every restore: no file is made where another begins. The store adopts that one instead.
// A restored node does so before it starts, when it may still renumber its reports. A leader can only if it has the same reports.

// foundedFile is in a folder from a restore or the like, until AdoptFiles has been through it.
const foundedFile = "FOUNDED"

// JustFounded reports whether AdoptFiles should be called before Open.
func JustFounded(dir string) bool { return exists(dir, foundedFile) && !exists(dir, restoringFile) }

// AdoptFiles takes into a restored folder the files that were sealed after its backup. It may be interrupted, and called again.
func AdoptFiles(ctx context.Context, c Config) error {
	d, err := openOffline(c.Dir)
	if err != nil {
		return nil // Open tells of it
	}
	err = d.Await(func() (err error) {
		// An earlier release may have run the folder since, and then the others have copies of it.
		if d.log.Standing().Term == raftlog.FirstTerm {
			err = d.adoptFiles(ctx, c)
		}
		return errors.Join(err, d.CloseDBs())
	})
	if err != nil {
		return err
	}
	return errors.Join(os.Remove(filepath.Join(c.Dir, foundedFile)), durable.SyncDir(c.Dir))
}

func (d *disk) adoptFiles(ctx context.Context, c Config) (err error) {
	var names []sealed.Name
	if c.Bucket != nil {
		if names, err = c.Bucket.Since(ctx, ""); err != nil {
			return err
		}
	}
	for {
		file, index, err := firstSound(ctx, c.Bucket, successors(names, d.archive.State()), d.archive.MakeWay)
		if err != nil {
			return err
		} else if file == nil {
			break
		} else if err := d.archive.Adopt(*file, index); err != nil {
			return err
		}
		c.Log.Info("took in a file that was sealed later", "reports", file.Last-file.First+1, "file", file.Name)
	}
	state := d.archive.State()
	if i := slices.IndexFunc(names, func(n sealed.Name) bool { return kin(n.Cluster, state.Cluster) && n.First > state.Sealed }); i >= 0 {
		c.Log.Warn("a sealed file is missing or corrupt, so later ones are not taken in", "position", state.Sealed+1, "later", names[i].Path)
	}
	return errors.Join(d.archive.Unpark(), d.archive.Sync())
}

// kin reports whether two ids are one cluster's, before and after any restores.
func kin(a, b uint64) bool { return a>>lineageBits == b>>lineageBits }

// successors returns the files that follow the sealed ones, the longest first.
func successors(names []sealed.Name, state archive.State) (next []sealed.Name) {
	for _, n := range names {
		if kin(n.Cluster, state.Cluster) && n.First == state.Sealed+1 {
			next = append(next, n)
		}
	}
	slices.SortStableFunc(next, func(a, b sealed.Name) int { return cmp.Compare(b.Last, a.Last) })
	return next
}

// firstSound visits the records of the first of some files that is not lost, if there is any.
func firstSound(ctx context.Context, b *sealed.Bucket, names []sealed.Name, visit func([]archive.Record) error) (*archive.File, []byte, error) {
	for _, name := range names {
		if file, index, err := b.Inspect(ctx, name, visit); !sealed.Lost(err) {
			return &file, index, err
		}
	}
	return nil, nil, nil
}

var errPutBack = errors.New("the bucket has reports that this store lacks, as after its disks were put back. " +
	"Nothing more is sealed until they are taken in: see docs/sealed-reports.md")

// nextFile returns the file to commit next: the bucket's, which a leader that crashed may have left, or else the draft. Either may be nil.
func (s *Store) nextFile(state archive.State, draft *sealed.Draft) (*archive.File, error) {
	var last archive.File
	var err error
	if state.Sealed > 0 {
		if last, err = s.disk.archive.FileAt(state.Sealed); s.disk.note(err) != nil {
			return nil, err
		}
	}
	names, err := s.config.Bucket.Since(s.ctx, last.Name)
	if err != nil {
		return nil, err
	}
	next, cluster := successors(names, state), state.Cluster
	if len(next) > 0 && draft != nil && draft.Is(next[0]) {
		// It is written again, since storage that crashed may keep a name and be unable to give its bytes.
		cluster = next[0].Cluster
	} else if file, err := s.adoptable(state, next); file != nil || err != nil || draft == nil {
		return file, err
	}
	file, err := s.config.Bucket.Put(s.ctx, draft, cluster)
	return &file, err
}

// adoptable returns an error for a file that has other reports than the store.
func (s *Store) adoptable(state archive.State, next []sealed.Name) (*archive.File, error) {
	file, _, err := firstSound(s.ctx, s.config.Bucket, next, func(run []archive.Record) error {
		n, err := s.disk.archive.Agreeing(run)
		if s.disk.note(err) == nil && n < len(run) {
			return errPutBack
		}
		return err
	})
	if err == errPutBack {
		// This node may only have been behind, or the reports may have just expired.
		if err := s.current(s.ctx); err != nil {
			return nil, err
		} else if now := s.disk.archive.State(); now.Sealed != state.Sealed || state.Last < file.Last && file.Last <= now.Last {
			return nil, consensus.ErrBehind
		}
		return nil, fmt.Errorf("%w (%s)", err, file.Name)
	}
	return file, err
}
