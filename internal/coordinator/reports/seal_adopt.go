package reports

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
	"github.com/harborline/harborline/internal/sys/durable"
	"github.com/harborline/harborline/internal/sys/wait"
)

// Before its first start a restored archive has no other copy, so it may renumber its reports, and take the files that were sealed
// later as they are. That is only the quick way: whatever it passes over is a stray, which the running store accounts for.

// foundedFile is in a folder from a restore or the like, until AdoptFiles has been through it.
const foundedFile = "FOUNDED"

// unreadFor is how long a restore waits for a file that the storage lists, and fails to give.
const unreadFor = time.Minute

// JustFounded reports whether AdoptFiles should be called before Open.
func JustFounded(dir string) bool { return exists(dir, foundedFile) && !exists(dir, restoringFile) }

// AdoptFiles takes into a restored folder the files that were sealed after its backup. It may be interrupted, and called again.
func AdoptFiles(ctx context.Context, c Config) error {
	err := withDisk(ctx, c, func(d *disk) error {
		// An earlier release may have run the folder since, and then the others have copies of it.
		if d.log.Standing().Term != raftlog.FirstTerm {
			return nil
		}
		if c.Bucket != nil {
			if err := (&adoption{disk: d, Config: c}).run(ctx); err != nil {
				return err
			}
		}
		return errors.Join(d.archive.Unpark(), d.archive.Sync(), startMemo(c.Dir, d.archive.State().Now))
	})
	if err != nil {
		return err
	}
	return errors.Join(os.Remove(filepath.Join(c.Dir, foundedFile)), durable.SyncDir(c.Dir))
}

// An adoption is one try of AdoptFiles.
type adoption struct {
	Config
	disk   *disk
	survey sealed.Survey
	// passed are the files that were not adopted, in order.
	passed []sealed.Entry
}

func surveyTwice(ctx context.Context, b *sealed.Bucket) (sealed.Survey, error) {
	first, err := b.Survey(ctx)
	if err != nil {
		return first, err
	}
	second, err := b.Survey(ctx)
	return sealed.Merge(first, second), err
}

func (a *adoption) run(ctx context.Context) (err error) {
	if a.survey, err = surveyTwice(ctx, a.Bucket); err != nil {
		return err
	} else if err := a.findLineage(ctx); err != nil {
		return err
	}
	own := a.disk.archive
	cluster, horizon := own.State().Cluster, a.Bucket.Now()-a.Retention.Milliseconds()
	// One node's settings are not enough to expire anything.
	if err := own.Expire(min(horizon, forgottenBy(a.survey, cluster))); err != nil {
		return err
	}
	for _, e := range kinOf(a.survey, cluster) {
		if e.First > own.State().Sealed {
			if err := a.adopt(ctx, e); err != nil {
				return err
			}
		}
		if f, _ := own.FileAt(e.First); f.Name != e.Path {
			a.passed = append(a.passed, e)
		}
	}
	return nil
}

// adopt passes over a file that cannot be read, or that has a report which another history sealed in another place.
func (a *adoption) adopt(ctx context.Context, e sealed.Entry) error {
	own, held := a.disk.archive, holdings{disk: a.disk, bucket: a.Bucket}
	agrees := false
	file, err := a.inspect(ctx, e, func(run []archive.Record) error {
		for _, r := range run {
			parts, err := own.SealedParts(r.ID)
			at, unread := held.positionIn(ctx, parts, r.ID)
			if err = cmp.Or(err, unread); err != nil || at != 0 {
				return cmp.Or(err, errOtherReports)
			}
		}
		n, err := own.Agreeing(run[:1])
		agrees = agrees || n > 0
		return err
	})
	if file == nil {
		return err
	}
	if file.First > own.State().Sealed+1 {
		if err := own.PassOver(file.First-1, a.gapBefore(e, agrees), file.Oldest); err != nil {
			return err
		}
	}
	if err := file.Each(own.MakeWay); err != nil {
		return err
	}
	a.Log.Info("took in a file that was sealed later", "reports", file.Last-file.First+1, "file", file.Name)
	return own.Adopt(file.File, file.Index, file.Oldest, file.Setback)
}

// gapBefore names the gap before a file. If the archive agrees with that, it has all that came before it too.
func (a *adoption) gapBefore(e sealed.Entry, agrees bool) string {
	first := max(a.disk.archive.State().Sealed, expiredIn(a.survey, e.Cluster)) + 1
	if agrees || cover(a.passed, first, e.First-1) {
		return archive.Vacant
	}
	return archive.Missing
}

// inspect returns neither a file nor an error for one that is to be passed over. Storage that fails as a whole is an error.
func (a *adoption) inspect(ctx context.Context, e sealed.Entry, visit func([]archive.Record) error) (*sealed.Copy, error) {
	for tries, began := 1, time.Now(); ; tries++ {
		file, err := a.Bucket.Inspect(ctx, e.Name, visit)
		_, laterFormat := errors.AsType[*archive.FormatError](err)
		switch {
		case err == nil:
			return file, nil
		case err == errOtherReports:
			return nil, nil
		case laterFormat:
			return nil, err
		case sealed.Lost(err) && tries >= readTries, time.Since(began) > unreadFor:
			a.Log.Warn("going on without a sealed file; its reports are taken in once it can be read", "why", err.Error())
			return nil, ctx.Err()
		}
		if wait.For(ctx, watchEvery/4<<min(tries-1, 4)); tries%readTries == 0 {
			if _, err := a.Bucket.Survey(ctx); err != nil {
				return nil, err
			}
		}
	}
}

// findLineage is for data of archive.FirstFormat, which names no cluster, and so is given a new lineage each time that it is read.
// If the folder has only others' files, and one has a report of the archive's with the same date, then that is its own.
func (a *adoption) findLineage(ctx context.Context) error {
	own, log := a.disk.archive, a.disk.log.Standing()
	state := own.State()
	candidates := a.survey.InOrder()
	if state.Sealed > state.Expired || len(kinOf(a.survey, state.Cluster)) > 0 {
		candidates = nil
	}
	for len(candidates) > 0 {
		e, shared := candidates[0], false
		file, err := a.inspect(ctx, e, func(run []archive.Record) error {
			shared = shared || slices.ContainsFunc(run, func(r archive.Record) bool {
				found, err := own.Find(r.ID)
				return err == nil && len(found.Records) > 0 && found.Records[0].Stored == r.Stored
			})
			return nil
		})
		if candidates = candidates[1:]; shared {
			candidates, err = nil, own.Found(e.Cluster, state.Applied)
		} else if file != nil { // its later files are later still
			candidates = slices.DeleteFunc(candidates, func(later sealed.Entry) bool { return kin(later.Cluster, e.Cluster) })
		}
		if err != nil {
			return err
		}
	}
	if own.State().Cluster == log.Cluster {
		return nil
	}
	return a.disk.found(len(log.Members))
}
