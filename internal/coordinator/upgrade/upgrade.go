// Package upgrade brings a coordinator's data folder to today's format, before anything else opens it.
//
// A folder of 833328a is already in it. Those of earlier releases cannot each be changed in place, since three disks
// that got differently far would number their reports differently. So once every coordinator runs this release, the one
// with the longest log copies its reports into a new store, as if from a backup, and each of the others copies that.
// No disk is changed until its own new copy is whole. Afterwards each keeps its old files in a folder of their own.
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/sys/durable"
)

// askTimeout is for a new connection across an ocean. The removals may be 100 MB.
const askTimeout, removalsTimeout = 3 * time.Second, 10 * time.Minute

// A Question is what one coordinator asks another. The Answer has the old folder's removals only if they are wanted.
type Question struct {
	Removals bool `json:"removals,omitempty"`
}

// An Ask puts a question to the coordinator with an id.
type Ask func(ctx context.Context, id int, q Question) (Answer, error)

// A Folder is a data folder of an earlier format.
type Folder struct {
	// Copy is reports.Copy, into a draft. Without it, a folder that does not found starts empty.
	Copy func(ctx context.Context, draft string, peer int, founded uint64) error

	dir  string
	disk *oldDisk
}

// Open returns nil if a folder is of today's format, or empty. It refuses a later one with an archive.FormatError.
// It finishes an upgrade that was interrupted after its last step began.
func Open(dir string) (*Folder, error) {
	if err := install(dir); err != nil {
		return nil, fmt.Errorf("finishing the upgrade of %s: %w", dir, err)
	}
	if l, ok := readLabel(dir); ok && l.Format != archive.Format {
		return nil, &archive.FormatError{What: "the folder " + dir, Format: l.Format}
	} else if ok {
		return nil, nil
	}
	disk := openOldDisk(dir)
	if disk.Format == archive.FirstFormat || disk.Format == archive.SealingFormat {
		return &Folder{dir: dir, disk: disk}, nil
	}
	disk.close()
	if disk.Format != 0 && disk.Format != archive.Format {
		return nil, &archive.FormatError{What: "the folder " + dir, Format: disk.Format}
	} else if disk.Format == archive.Format || !exists(dir, logFolder) && !exists(dir, archiveFolder) {
		label{Format: archive.Format}.write(dir) // the store tells of a disk that is full or read-only, and the next start tries again
	}
	return nil, nil
}

// Close may be called at any time but during another method.
func (f *Folder) Close() { f.disk.close() }

// Format returns the folder's.
func (f *Folder) Format() uint64 { return f.disk.Format }

// Answer is for another coordinator. It is safe for concurrent use.
func (f *Folder) Answer(q Question) (a Answer, err error) {
	if a = f.standing(); q.Removals {
		a.Removals, err = readRemovals(f.dir)
	}
	return a, err
}

func (f *Folder) standing() Answer {
	a := f.disk.Answer
	a.Whole = a.Whole && !exists(f.dir, damagedFile)
	return a
}

// AnswerOf is the Answer of a folder that Open has found to be of today's format.
func AnswerOf(dir string) Answer {
	l, _ := readLabel(dir)
	return Answer{Format: archive.Format, Upgraded: l.Upgraded, Founded: l.Founded}
}

// Try upgrades the folder of one of some coordinators, or says why it cannot yet. It may then be called again.
func (f *Folder) Try(ctx context.Context, id, size int, ask Ask) error {
	if was := f.disk.members | 1; f.disk.members > 0 && was != size { // sizes are odd, and one node may be out
		return fmt.Errorf("it is of a cluster of %d: give as many --peers, and change the size afterwards", was)
	}
	answers := make([]Answer, size)
	for other := range size {
		var err error
		if answers[other] = f.standing(); other != id {
			answers[other], err = askWithin(ctx, askTimeout, ask, other, Question{})
		}
		if err != nil {
			return fmt.Errorf("it waits until coordinator %d runs this release too, so upgrade that now (%w)", other, err)
		}
	}
	p, err := choose(answers, id)
	if err != nil {
		return err
	} else if !p.founds {
		return f.join(ctx, p.history, answers)
	}
	// A removal was acknowledged once any majority had it.
	var removals []Removal
	for other, a := range answers {
		if other != id && a.Format != archive.Format {
			if a, err = askWithin(ctx, removalsTimeout, ask, other, Question{Removals: true}); err != nil {
				return fmt.Errorf("fetching the removals of coordinator %d: %w", other, err)
			}
			removals = distinct(append(removals, a.Removals...))
		}
	}
	if err = f.found(ctx, p.history, size, removals); err == nil {
		return nil
	} else if damage := f.disk.readAll(ctx); damage != nil {
		mark := filepath.Join(f.dir, damagedFile)
		return errors.Join(fmt.Errorf("its old files cannot be read, and do not count while there is a %s: %w", mark, damage), durable.WriteFile(mark, nil))
	}
	return err
}

// join copies the new store from any coordinator that has it. Until then this folder can still found another, should they be lost.
func (f *Folder) join(ctx context.Context, h History, answers []Answer) (failed error) {
	for peer, a := range answers {
		if a.Founded == 0 || f.Copy == nil {
			continue
		}
		err := f.replace(h, func(draft string) (uint64, error) { return a.Founded, f.Copy(ctx, draft, peer, a.Founded) })
		if err == nil {
			return nil
		}
		failed = fmt.Errorf("copying the reports of coordinator %d: %w", peer, err)
	}
	if failed != nil {
		return failed
	}
	// Release d32179ec upgraded the others, and this one is as a replacement to them.
	return f.replace(h, func(string) (uint64, error) { return 0, nil })
}

func askWithin(ctx context.Context, limit time.Duration, ask Ask, id int, q Question) (Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return ask(ctx, id, q)
}

// Alone upgrades a folder, if it needs that, without the others and as the start of a new cluster. What only they have is lost.
func Alone(ctx context.Context, dir string, size int) error {
	if !exists(dir, "") {
		return nil
	}
	f, err := Open(dir)
	if f == nil {
		return err
	}
	defer f.Close()
	if !f.disk.Whole {
		return fmt.Errorf("%s is damaged, or was being refilled: use another coordinator's folder", dir)
	}
	return f.found(ctx, f.disk.History, size, nil)
}

func (f *Folder) found(ctx context.Context, h History, size int, others []Removal) error {
	return f.replace(h, func(draft string) (founded uint64, err error) {
		_, err = reports.Found(draft, size, func(a *archive.Archive) error {
			err := f.fill(ctx, a, others)
			founded = max(a.State().Applied, raftlog.FirstMark)
			return err
		})
		return founded, err
	})
}

// fill gives an empty archive all that the folder has, and some other removals.
func (f *Folder) fill(ctx context.Context, a *archive.Archive, others []Removal) error {
	own, err := readRemovals(f.dir)
	if err != nil {
		return err
	} else if err := f.disk.copyTo(ctx, a); err != nil {
		return err
	}
	return carryOver(a, distinct(append(own, others...)), firstUntold(f.dir))
}

// carryOver puts into the store what used to be kept beside it.
func carryOver(a *archive.Archive, removals []Removal, untold archive.Position) error {
	apply := func(c archive.Command) error {
		c.Now = a.State().Now
		_, err := a.Apply(a.State().Applied+1, c)
		return err
	}
	for some := range slices.Chunk(removals, 4096) {
		var c archive.Command
		for _, r := range some {
			c.Reports = append(c.Reports, r.submission())
		}
		if err := apply(c); err != nil {
			return err
		}
	}
	return apply(archive.Command{Untold: untold})
}

// ignoreMissing is for files that a release wrote only if it had to.
func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Kept returns where the old files are, once the folder has been upgraded.
func (f *Folder) Kept() string { return filepath.Join(f.dir, keptFolder) }
