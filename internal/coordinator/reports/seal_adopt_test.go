package reports

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/s3test"
)

func (r *rig) backUp() []byte {
	var backup bytes.Buffer
	r.eventually(func(ctx context.Context) error { backup.Reset(); return r.node(0).Backup(ctx, &backup) })
	return backup.Bytes()
}

// restoreAlone restores and starts a cluster of one, as the commands do.
func (r *rig) restoreAlone(backup []byte) {
	r.wipe(0)
	_, err := Restore(r.configs[0].Dir, 1, bytes.NewReader(backup))
	r.must(err)
	r.must(AdoptFiles(r.t.Context(), r.configs[0]))
	r.endLeases()
	r.start(0)
}

// unsealed starts a cluster of one that has no bucket yet.
func unsealed(t *testing.T) (*rig, *s3test.Storage) {
	need.TimeOrCI(t)
	t.Parallel()
	r := newRig(t, 1)
	r.start(0)
	return r, s3test.Start(t, nil)
}

// sweep does so at once, whoever has claimed the folder.
func (r *rig) sweep() {
	r.eventually(func(context.Context) error {
		k := r.node(r.leader()).newKeeper()
		return errors.Join(k.account(), k.sweep())
	})
}

// endLeases saves waiting for the claims of clusters that have stopped.
func (r *rig) endLeases() {
	bucket := r.configs[0].Bucket
	survey, err := bucket.Survey(r.t.Context())
	r.must(err)
	for cluster, claim := range survey.Claims {
		claim.Lease = 0
		r.must(bucket.Claim(r.t.Context(), cluster, claim))
	}
}

func (r *rig) keeps(storage *s3test.Storage, files []string) {
	r.t.Helper()
	r.sweep()
	for _, name := range files {
		if storage.Read(name) == nil {
			r.t.Errorf("%s was deleted long before it expired", name)
		}
	}
}

func TestARestoreRegainsWhatWasSealedAfterItsBackupAndSealsNothingTwice(t *testing.T) {
	for _, later := range []int{0, 5} {
		t.Run(fmt.Sprint(later), func(t *testing.T) {
			r, storage := unsealed(t)
			r.submit(0, 20)
			backup := r.backUp()
			r.submit(0, later)
			r.stop(0)
			r.useStorage(storage, time.Hour)
			r.start(0)
			r.allSealed(storage)
			r.submit(0, later)
			r.allSealed(storage)
			files := storage.Files()

			r.restoreAlone(backup)
			r.answersAsEver(0)
			r.submit(0, 3)
			r.allSealed(storage)
			r.answersAsEver(0)
			r.keeps(storage, files)
		})
	}
}

// An operator restores the wrong backup, and then the right one, whose files would have ended elsewhere.
// In between, the cluster may have given the places of the right one's reports to others.
func TestAWrongRestoreAndThenTheRightOneLeaveEveryReportInTheBucketOnce(t *testing.T) {
	for _, between := range []int{0, 2, 9} {
		t.Run(fmt.Sprint(between), func(t *testing.T) {
			r, storage := unsealed(t)
			r.submit(0, 10)
			wrong := r.backUp()
			r.submit(0, 5)
			right := r.backUp()
			r.useStorage(storage, time.Hour)
			r.restoreAlone(wrong)
			r.submit(0, between)
			all, lacked := r.acked, r.acked[10:15]
			r.acked = slices.Concat(all[:10], all[15:])
			if between > 0 { // a party sends its report again
				r.eventually(func(ctx context.Context) error { _, err := r.node(0).Submit(ctx, submission(lacked[3])); return err })
				r.acked = append(r.acked, lacked[3])
			}
			r.allSealed(storage)
			files := storage.Files()

			r.acked = all
			r.restoreAlone(right)
			r.allSealed(storage)
			r.answersAsEver(0)
			r.keeps(storage, files)
		})
	}
}

// The bucket then has the only copy of what was sealed since.
func TestAClusterThatIsPutBackFromSnapshotsRegainsEverySealedReport(t *testing.T) {
	need.TimeOrCI(t)
	r, storage := sealing(t, time.Hour)
	r.submit(0, 5)
	r.allSealed(storage)
	r.stop(0, 1, 2)
	images := t.TempDir()
	for i, c := range r.configs {
		r.must(os.CopyFS(fmt.Sprint(images, "/", i), os.DirFS(c.Dir)))
	}
	r.start(0, 1, 2)
	for range 3 {
		r.submit(0, 5)
		r.allSealed(storage)
	}
	files := storage.Files()

	r.wipe(0, 1, 2)
	for i, c := range r.configs {
		r.must(os.CopyFS(c.Dir, os.DirFS(fmt.Sprint(images, "/", i))))
	}
	saysPutBack := func() (node int) {
		for node = range r.stores {
			if s := r.node(node); s != nil && errors.Is(s.Status().Storage, errPutBack) {
				return node
			}
		}
		return consensus.Nobody
	}
	seen, goOn := context.WithCancel(t.Context())
	storage.Harm(func(w http.ResponseWriter, req *http.Request, next http.Handler) {
		if saysPutBack() != consensus.Nobody { // nothing is regained until the test has seen that too
			<-seen.Done()
		}
		next.ServeHTTP(w, req)
	})
	r.start(0, 1, 2)
	r.eventually(func(ctx context.Context) error {
		node := saysPutBack()
		if node == consensus.Nobody {
			return errors.New("no status says that the disks were put back")
		} else if _, err := r.node(node).Get(ctx, r.acked[len(r.acked)-1]); !errors.Is(err, errPutBack) {
			return fmt.Errorf("a read of a report that it lacks gives %v", err)
		}
		return nil
	})
	goOn()
	r.reads(2, r.acked...)
	r.submit(0, 20)
	r.settles()
	for i := range 3 {
		r.answersAsEver(i) // from the committed files alone, which so have each report once
		own := r.node(i).disk.archive
		if s := own.State(); int(s.Last) != len(r.acked) || s.Dropped != s.Last {
			t.Errorf("node %d, of %d reports: %+v", i, len(r.acked), s)
		}
		manifests, err := own.Manifests()
		r.must(err)
		for _, name := range storage.Files() {
			if !slices.Contains(files, name) && !slices.ContainsFunc(manifests, func(f archive.File) bool { return f.Name == name }) {
				t.Errorf("%s is neither committed nor from before", name)
			}
		}
	}
	r.keeps(storage, files)
}

func TestARestoreWaitsForItsBucket(t *testing.T) {
	r, storage := unsealed(t)
	r.submit(0, 1)
	backup := r.backUp()
	r.wipe(0)
	r.useStorage(storage, time.Hour)
	_, err := Restore(r.configs[0].Dir, 1, bytes.NewReader(backup))
	r.must(err)
	storage.Harm(s3test.Faults["down"])
	if err := AdoptFiles(t.Context(), r.configs[0]); err == nil || !JustFounded(r.configs[0].Dir) {
		t.Errorf("it went on without: %v", err)
	}
}

func TestFilesThatNoManifestNamesExpireByTheirDates(t *testing.T) {
	r, storage := unsealed(t)
	r.stop(0)
	r.useStorage(storage, time.Minute)
	r.start(0)
	store := r.node(r.leader())
	r.must(r.configs[0].Bucket.Claim(t.Context(), store.disk.archive.State().Cluster^1, sealed.Claim{Renewed: time.Now().UnixMilli(), Retention: 60_000}))
	var kept string
	for i, age := range []time.Duration{72 * time.Hour, 2 * time.Minute, 0} {
		draft := sealed.NewDraft()
		r.must(draft.Add(archive.Record{Position: archive.Position(100 + i), Stored: time.Now().Add(-age).UnixMilli(), ID: "call/a", Body: []byte("{}")}))
		file, err := r.configs[0].Bucket.Put(t.Context(), draft, store.disk.archive.State().Cluster^1)
		if kept = file.Name; age == 0 { // the others may be swept before they are read back
			r.must(err)
		}
	}
	r.sweep()
	if left := storage.Files(); !slices.Equal(left, []string{kept}) {
		t.Errorf("the files are %q", left)
	}
}

func TestNothingIsSealedWhileOneCoordinatorNamesAnotherFolder(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	r, storage, other := newRig(t, 3), s3test.Start(t, nil), s3test.Start(t, nil)
	r.useStorage(storage, time.Hour)
	var err error
	r.configs[2].Bucket, err = sealed.Open(other.URL)
	r.must(err)
	r.start(0, 1, 2)
	r.submit(0, 5)
	time.Sleep(4 * time.Second) // they would have been sealed by now
	for i := range 3 {
		r.eventually(func(context.Context) error {
			if err := r.node(i).Status().Storage; !strings.Contains(fmt.Sprint(err), "--bucket differs") {
				return fmt.Errorf("node %d says: %v", i, err)
			}
			return nil
		})
		r.answersAsEver(i)
	}
	if files := append(storage.Files(), other.Files()...); len(files) > 0 {
		t.Errorf("it sealed %q", files)
	}
	r.stop(2)
	r.configs[2].Bucket = r.configs[0].Bucket
	r.start(2)
	r.allSealed(storage)
}

func TestAnotherClustersFileIsNeverAdopted(t *testing.T) {
	r, storage := unsealed(t)
	r.submit(0, 3)
	backup, cluster := r.backUp(), r.node(0).disk.archive.State().Cluster
	r.useStorage(storage, time.Hour)
	draft := sealed.NewDraft()
	r.must(draft.Add(archive.Record{Position: 1, Stored: time.Now().UnixMilli(), ID: "call/stranger", Body: []byte("{}")}))
	file, err := r.configs[0].Bucket.Put(t.Context(), draft, cluster^1<<lineageBits)
	r.must(err)
	r.restoreAlone(backup)
	r.keeps(storage, []string{file.Name})
	storage.Write(file.Name, nil)
	r.allSealed(storage)
	r.answersAsEver(0)
}

// The storage crashes as it takes a file, and then fails every read of it.
func TestAnUploadThatCannotBeReadBackIsWrittenAgain(t *testing.T) {
	need.TimeOrCI(t)
	r, storage := sealing(t, time.Hour)
	var uploads atomic.Int32
	storage.Harm(func(w http.ResponseWriter, req *http.Request, next http.Handler) {
		if isFile := strings.HasSuffix(req.URL.Path, ".parquet"); isFile && req.Method == http.MethodPut {
			uploads.Add(1)
		} else if isFile && uploads.Load() == 1 {
			s3test.Refuse(http.StatusInternalServerError, "InternalError")(w, req, next)
			return
		}
		next.ServeHTTP(w, req)
	})
	r.submit(0, 5)
	r.allSealed(storage)
	r.answersAsEver(1)
}
