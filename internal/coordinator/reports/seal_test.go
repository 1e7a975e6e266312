package reports

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/s3test"
)

// sealing starts a cluster that seals its reports after a second.
func sealing(t *testing.T, retention time.Duration) (*rig, *s3test.Storage) {
	t.Parallel()
	r, storage := newRig(t, 3), s3test.Start(t, nil)
	r.useStorage(storage, retention)
	r.start(0, 1, 2)
	r.leader()
	for i := range 3 {
		r.eventually(r.node(i).Incomplete)
	}
	return r, storage
}

func (r *rig) useStorage(storage *s3test.Storage, retention time.Duration) {
	bucket, err := sealed.Open(storage.URL)
	r.must(err)
	for i := range r.configs {
		r.configs[i].Bucket, r.configs[i].SealAfter, r.configs[i].Retention = bucket, time.Second, retention
	}
}

// allSealed waits until no node has a record left, and the files hold each report once.
func (r *rig) allSealed(storage *s3test.Storage) {
	r.t.Helper()
	r.eventually(func(context.Context) error {
		for i := range r.stores {
			if s := r.node(i).disk.archive.State(); s.Dropped != s.Last || int(s.Last) != len(r.acked) {
				return fmt.Errorf("node %d, of %d reports: %+v", i, len(r.acked), s)
			}
		}
		rows, err := r.rows(storage)
		if err == nil && rows != len(r.acked) {
			return fmt.Errorf("the files hold %d rows for %d reports", rows, len(r.acked))
		}
		return err
	})
}

func (r *rig) rows(storage *s3test.Storage) (rows int, _ error) {
	for _, name := range storage.Files() {
		data := storage.Read(name)
		if data == nil {
			return 0, fmt.Errorf("%s was deleted while the files were counted", name)
		}
		file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
		r.must(err)
		rows += int(file.NumRows())
	}
	return rows, nil
}

// answersAsEver requires a node to read, list, repeat and refuse as if nothing were sealed.
func (r *rig) answersAsEver(i int) {
	r.t.Helper()
	r.haveAll(i)
	id, rival := r.acked[0], submission(r.acked[0])
	rival.Body = []byte("other")
	r.eventually(func(ctx context.Context) error {
		body, err1 := r.node(i).Get(ctx, id)
		none, err2 := r.node(i).Get(ctx, "call/none")
		call, _, err3 := r.node(i).Call(ctx, "call")
		again, err4 := r.node(i).Submit(ctx, submission(id))
		other, err5 := r.node(i).Submit(ctx, rival)
		err := errors.Join(err1, err2, err3, err4, err5)
		if err == nil && (string(body) != id || none != nil || len(call) != len(r.acked) || again != archive.Repeated || other != archive.Conflict) {
			r.t.Errorf("node %d: got %q and %q, %d of the call's %d, verdicts %d and %d", i, body, none, len(call), len(r.acked), again, other)
		}
		return err
	})
}

func TestSealedReportsAreReadListedAndStoredOnceEvenByAWipedOrRestoredNode(t *testing.T) {
	need.TimeOrCI(t)
	r, storage := sealing(t, time.Hour)
	r.submit(0, 50)
	r.allSealed(storage)
	r.submit(1, 50)
	r.answersAsEver(1)
	r.wipe(2)
	r.start(2)
	r.answersAsEver(2)

	var backup bytes.Buffer
	r.eventually(func(ctx context.Context) error { return r.node(0).Backup(ctx, &backup) })
	r.wipe(0, 1, 2)
	_, err := Restore(r.configs[0].Dir, 3, &backup)
	r.must(err)
	r.start(0, 1, 2)
	r.answersAsEver(1)
}

func TestFailingStorageDelaysSealingRaisesAnAlertAndLosesNothing(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	for name, fault := range s3test.Faults {
		t.Run(name, func(t *testing.T) {
			r, storage := sealing(t, time.Hour)
			storage.Harm(fault)
			r.submit(0, 20)
			r.eventually(func(context.Context) error {
				if r.node(r.leader()).Status().Storage == nil {
					return errors.New("no alert")
				}
				return nil
			})
			r.submit(1, 20)
			r.answersAsEver(2)
			storage.Harm(nil)
			r.allSealed(storage)
			r.answersAsEver(2)
		})
	}
}

func TestStorageThatFailsFromTheStartCostsOnlyTheAnswersThatNeedIt(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	for _, name := range []string{"down", "refuses key", "hangs"} {
		t.Run(name, func(t *testing.T) {
			r, storage := sealing(t, time.Hour)
			r.stop(0, 1, 2)
			storage.Harm(s3test.Faults[name])
			r.start(0, 1, 2)
			r.submit(0, 20)
			r.tellsOfStorage(r.leader(), "object storage")
			r.submit(1, 20)
			r.haveAll(2)
			r.reads(2, r.acked...)
			rival := submission(r.acked[0])
			rival.Body = []byte("other")
			r.eventually(func(ctx context.Context) error {
				again, err1 := r.node(2).Submit(ctx, submission(rival.ID))
				other, err2 := r.node(2).Submit(ctx, rival)
				err := errors.Join(err1, err2)
				if err == nil && (again != archive.Repeated || other != archive.Conflict) {
					t.Errorf("verdicts %d and %d", again, other)
				}
				return err
			})
			_, miss := r.node(2).Get(t.Context(), "call/none")
			if _, _, call := r.node(2).Call(t.Context(), "call"); miss == nil || call == nil {
				t.Errorf("a miss gives %v, and a call %v", miss, call)
			}
			storage.Harm(nil)
			r.allSealed(storage)
			r.answersAsEver(2)
		})
	}
}

func TestNewCallsAreStoredWhileTheStorageIsDownAndAWipedNodeDoesNotGuess(t *testing.T) {
	need.TimeOrCI(t)
	r, storage := sealing(t, time.Hour)
	r.submit(0, 20)
	r.allSealed(storage)
	storage.Harm(s3test.Faults["down"])
	r.eventually(func(ctx context.Context) error {
		_, err := r.node(0).Submit(ctx, submission("new/call"))
		return err
	})
	r.wipe(2)
	r.start(2)
	r.says(2, "object storage")
	storage.Harm(nil)
	r.answersAsEver(2)
}

func TestAMissingOrCorruptFileIsAnErrorAndNeverNotFound(t *testing.T) {
	need.TimeOrCI(t)
	r, storage := sealing(t, time.Hour)
	r.submit(0, 1)
	r.allSealed(storage)
	name, node := storage.Files()[0], r.node(1)
	sound := storage.Read(name)
	for _, damaged := range [][]byte{nil, make([]byte, len(sound))} {
		storage.Write(name, damaged)
		_, err1 := node.Get(t.Context(), r.acked[0])
		_, _, err2 := node.Call(t.Context(), "call")
		_, err3 := node.Page(t.Context(), 0)
		_, err4 := node.Submit(t.Context(), submission(r.acked[0]))
		if err1 == nil || err2 == nil || err3 == nil || err4 == nil || node.Status().Unreadable == 0 {
			t.Errorf("get %v, call %v, list %v, repeat %v", err1, err2, err3, err4)
		}
	}
	storage.Write(name, sound)
	r.answersAsEver(1)
}

// The steps are the file and the index being written, each being read back, and the claim that follows the commit.
func TestALeaderThatCrashesAtAnyStepOfSealingLeavesEachReportOnce(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	for step := range int32(5) {
		t.Run(fmt.Sprint(step+1), func(t *testing.T) {
			r, storage := sealing(t, time.Hour)
			var steps atomic.Int32
			reached, crashed := make(chan struct{}), make(chan struct{})
			storage.Harm(func(w http.ResponseWriter, req *http.Request, next http.Handler) {
				isStep := strings.Contains(req.URL.Path, "day=") || req.Method == http.MethodPut && steps.Load() > 0
				if isStep && steps.Add(1) == step+1 {
					w = httptest.NewRecorder()
					defer func() { close(reached); <-crashed }()
				}
				next.ServeHTTP(w, req)
			})
			r.submit(0, 30)
			<-reached
			leader := r.leader()
			r.stop(leader)
			close(crashed)
			r.submit((leader+1)%3, 30)
			r.start(leader)
			r.allSealed(storage)
			r.answersAsEver(leader)
		})
	}
}

func TestFilesThatExpireOrWereNeverCommittedAreDeletedAndNoOthers(t *testing.T) {
	need.TimeOrCI(t)
	r, storage := sealing(t, time.Hour)
	report := submission("call/0")
	r.submit(0, 1)
	r.allSealed(storage)
	name := storage.Files()[0]
	orphan, strangers := strings.Replace(name, ".parquet", "00.parquet", 1), "day=2020-01-01/hour=00/0000000000000001-0000000000001-0000000000001-00.parquet"
	storage.Write(orphan, storage.Read(name))
	r.allSealed(storage)
	// The retention is cut only now. On a slow machine the file would otherwise expire before it was seen to be kept.
	r.stop(0, 1, 2)
	r.useStorage(storage, 8*time.Second)
	storage.Write(strangers, []byte("x")) // before any sweep that could end the test
	r.start(0, 1, 2)
	r.eventually(func(context.Context) error {
		if files := storage.Files(); len(files) != 1 || files[0] != strangers {
			return fmt.Errorf("the files are %v", files)
		}
		return nil
	})
	r.eventually(func(ctx context.Context) error {
		if verdict, err := r.node(1).Submit(ctx, report); verdict != archive.TooOld {
			return fmt.Errorf("verdict %d, %v", verdict, err)
		}
		return nil
	})
}
