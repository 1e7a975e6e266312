package reports

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/proving/s3test"
)

// reads waits until a node gives each of some reports. It must never call one absent.
func (r *rig) reads(i int, ids ...string) {
	r.t.Helper()
	for _, id := range ids {
		r.eventually(func(ctx context.Context) error {
			body, err := r.node(i).Get(ctx, id)
			if err == nil && string(body) != r.bodyOf(id) {
				r.t.Fatalf("node %d gives %q for %s", i, body, id)
			}
			return err
		})
	}
}

// doubts requires a node not to call some reports absent.
func (r *rig) doubts(i int, ids ...string) {
	r.t.Helper()
	for _, id := range ids {
		if body, err := r.node(i).Get(r.t.Context(), id); err == nil && string(body) != r.bodyOf(id) {
			r.t.Fatalf("node %d gives %q for %s", i, body, id)
		}
	}
}

// sealsAll waits until no node has a record left.
func (r *rig) sealsAll() {
	r.t.Helper()
	for i := range r.stores {
		r.eventually(func(ctx context.Context) error {
			err := r.node(i).current(ctx)
			if status := r.node(i).Status(); status.Records > 0 {
				return fmt.Errorf("node %d: %+v", i, status)
			}
			return err
		})
	}
}

// settles waits until all is sealed and accounted for.
func (r *rig) settles() {
	r.t.Helper()
	for i := range r.stores {
		r.eventually(func(ctx context.Context) error { return cmp.Or(r.node(i).Incomplete(ctx), r.node(i).Status().Storage) })
	}
	r.sealsAll()
}

func (r *rig) tellsOfStorage(i int, words string) {
	r.t.Helper()
	r.eventually(func(context.Context) error {
		if err := r.node(i).Status().Storage; !strings.Contains(fmt.Sprint(err), words) {
			return fmt.Errorf("node %d says %q, not %q", i, fmt.Sprint(err), words)
		}
		return nil
	})
}

// lose deletes objects until they are put back.
func lose(storage *s3test.Storage, names ...string) (putBack func()) {
	kept := map[string][]byte{}
	for _, name := range names {
		kept[name] = storage.Read(name)
		storage.Write(name, nil)
	}
	return func() {
		for name, data := range kept {
			storage.Write(name, data)
		}
	}
}

func indexOf(file string) string { return "_index/" + strings.TrimSuffix(file, ".parquet") }

// threeFiles returns a cluster of one that has sealed a report in each, and a backup from before that.
func threeFiles(t *testing.T) (_ *rig, _ *s3test.Storage, backup []byte) {
	r, storage := unsealed(t)
	backup = r.backUp()
	r.stop(0)
	r.useStorage(storage, time.Hour)
	r.start(0)
	r.sealSingly(storage, 3)
	return r, storage, backup
}

// sealSingly seals some reports, each in a file of its own.
func (r *rig) sealSingly(storage *s3test.Storage, n int) {
	for range n {
		r.submit(0, 1)
		r.allSealed(storage)
	}
	r.eventually(func(ctx context.Context) error {
		survey, err := r.configs[0].Bucket.Survey(ctx)
		if survey.Claims[r.node(0).disk.archive.State().Cluster].File != storage.Files()[len(r.acked)-1] {
			return cmp.Or(err, errors.New("the claim does not name the last file"))
		}
		return nil
	})
}

func TestARestoreGoesOnPastALostFileAndRegainsItWhenItComesBack(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ file, objects int }{{0, 1}, {1, 2}, {2, 2}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			r, storage, backup := threeFiles(t)
			name, id := storage.Files()[c.file], r.acked[c.file]
			putBack := lose(storage, []string{name, indexOf(name)}[:c.objects]...)
			r.restoreAlone(backup)
			r.submit(0, 1)
			r.sealsAll()
			r.reads(0, slices.Delete(slices.Clone(r.acked), c.file, c.file+1)...)
			r.doubts(0, id)
			r.tellsOfStorage(0, "back")
			if _, err := r.node(0).Get(t.Context(), "no/such"); (err == nil) != (c.objects == 1) || r.node(0).Incomplete(t.Context()) == nil {
				t.Errorf("a miss gives %v, and a listing's end %v", err, r.node(0).Incomplete(t.Context()))
			}
			putBack()
			r.settles()
			r.answersAsEver(0)
		})
	}
}

func TestARestoreThatStartedWithoutItsBucketRegainsEveryReportWithItsDate(t *testing.T) {
	r, storage, _ := threeFiles(t)
	backup := r.backUp()
	r.submit(0, 1)
	r.allSealed(storage)
	before, _, err := r.node(0).Call(t.Context(), "call")
	r.must(err)
	r.wipe(0)
	r.configs[0].Bucket = nil
	_, err = Restore(r.configs[0].Dir, 1, bytes.NewReader(backup))
	r.must(errors.Join(err, AdoptFiles(t.Context(), r.configs[0])))
	r.start(0)
	r.leader()
	r.doubts(0, r.acked...)
	r.tellsOfStorage(0, "no --bucket")
	r.stop(0)
	r.useStorage(storage, time.Hour)
	r.start(0)
	r.reads(0, r.acked...)
	if found, err := r.node(0).find(t.Context(), r.acked[3]); err != nil || found.Records[0].Stored != before[3].Stored {
		t.Errorf("it was %+v, and is %+v: %v", before[3], found, err)
	}
}

func TestRegainedReportsAreFoundByDateAndMakeNoOtherExpire(t *testing.T) {
	r, _ := unsealed(t)
	r.submit(0, 20)
	s, then := r.node(0), time.Now().Add(-50*time.Minute).UnixMilli()
	r.must(s.regain(s.holdings(), []archive.Record{{Stored: then, ID: "old/a"}, {Stored: then + 9000, ID: "old/b"}, {Stored: then - 3600_000, ID: "expired/c"}}))
	r.submit(0, 1)
	run, err := s.Search(t.Context(), archive.Query{Until: then + 10_000}, 0)
	if err != nil || len(run.Records) != 2 {
		t.Errorf("found %+v, %v", run.Records, err)
	}
	if by := s.disk.archive.State().StoredBy(1, math.MaxInt64); by < then+(50*time.Minute).Milliseconds() {
		t.Errorf("the first report is taken to be from %v", time.UnixMilli(by))
	}
}

// trialOf starts a cluster of one on a backup of another, with its bucket and a short retention.
func (r *rig) trialOf(storage *s3test.Storage, backup []byte) *rig {
	trial := newRig(r.t, 1)
	trial.useStorage(storage, 2*time.Second)
	_, err := Restore(trial.configs[0].Dir, 1, bytes.NewReader(backup))
	r.must(errors.Join(err, AdoptFiles(r.t.Context(), trial.configs[0])))
	trial.start(0)
	return trial
}

func (r *rig) expiresAll() {
	r.t.Helper()
	r.eventually(func(context.Context) error {
		if s := r.node(r.leader()).disk.archive.State(); s.Expired < s.Last {
			return fmt.Errorf("not all have expired: %+v", s)
		}
		return nil
	})
}

func TestATrialClusterOnlyReadsTheLiveOnesBucket(t *testing.T) {
	r, storage, backup := threeFiles(t)
	files, trial := storage.Files(), r.trialOf(storage, backup)
	trial.tellsOfStorage(0, "only reads")
	r.stop(0)
	trial.expiresAll()
	trial.keeps(storage, files) // as once the live one has been down for hours
	trial.stop(0)
	r.start(0)
	r.submit(0, 1)
	r.allSealed(storage)
	r.answersAsEver(0)
}

func TestClocksThatAreWeeksAheadOfTheBucketsExpireNothing(t *testing.T) {
	r, storage, _ := threeFiles(t)
	files, s := storage.Files(), r.node(0)
	for id := range 2 {
		s.peers.Calendar.Hear(1+id, time.Now().Add(1000*time.Hour), time.Hour, 0)
	}
	_, err := s.commit(archive.Command{Expire: true}, nil)
	r.must(err)
	r.keeps(storage, files)
	r.reads(0, r.acked...)
}

func TestNoNewClusterIsFormedOverAnothersBucket(t *testing.T) {
	r, _, backup := threeFiles(t)
	r.wipe(0)
	r.start(0)
	r.says(0, "Restore a backup")
	r.restoreAlone(backup)
	r.reads(0, r.acked...)
}

func TestNothingIsSealedIntoAFolderThatLacksTheClustersFiles(t *testing.T) {
	r, storage, _ := threeFiles(t)
	putBack := lose(storage, storage.Files()[1])
	r.tellsOfStorage(0, "is missing")
	putBack()
	r.stop(0)
	misspelt := s3test.Start(t, nil)
	r.useStorage(misspelt, time.Hour)
	r.start(0)
	r.submit(0, 1)
	r.tellsOfStorage(0, "is --bucket right")
	time.Sleep(4 * time.Second) // it would have been sealed by now
	if files := misspelt.Files(); len(files) > 0 {
		t.Errorf("it sealed %q", files)
	}
}

func TestANodeThatCannotListItsBucketCallsNoReportAbsentAndTakesNewOnes(t *testing.T) {
	r, storage, _ := threeFiles(t)
	r.stop(0)
	storage.Harm(s3test.Refuse(http.StatusForbidden, "AccessDenied"))
	r.start(0)
	r.submit(0, 1)
	if _, err := r.node(0).Get(t.Context(), "no/such"); !strings.Contains(fmt.Sprint(err), "object storage") {
		t.Error(err)
	}
	r.eventually(func(ctx context.Context) error { _, err := r.node(0).Submit(ctx, submission("new/a")); return err })
	if _, _, err := r.node(0).Call(t.Context(), "new"); err == nil {
		t.Error("it takes a call to have no sealed report")
	}
}

func TestARestoreWaitsForRoomOnItsDisk(t *testing.T) {
	r, _, backup := threeFiles(t)
	r.wipe(0)
	_, err := Restore(r.configs[0].Dir, 1, bytes.NewReader(backup))
	r.must(err)
	var creations atomic.Int32
	r.configs[0].FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && creations.Add(1) < 4 {
			return syscall.ENOSPC
		}
		return nil
	}))
	r.must(AdoptFiles(t.Context(), r.configs[0]))
	if creations.Load() < 4 {
		t.Error("it did not wait")
	}
	r.start(0)
	r.haveAll(0)
}
