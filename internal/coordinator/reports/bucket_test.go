package reports

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/nodetest"
	"github.com/harborline/harborline/internal/proving/s3test"
)

func TestOneDamagedIndexDoesNotKeepARestoredStoreShut(t *testing.T) {
	need.TimeOrCI(t)
	r, storage := sealing(t, time.Hour)
	r.submit(0, 5)
	r.allSealed(storage)
	// Nothing reads it while the nodes have their disks, so nobody knows.
	storage.Write("_index/"+strings.TrimSuffix(storage.Files()[0], ".parquet"), nil)
	r.answersAsEver(1)

	var backup bytes.Buffer
	r.eventually(func(ctx context.Context) error { return r.node(0).Backup(ctx, &backup) })
	r.wipe(0, 1, 2)
	_, err := Restore(r.configs[0].Dir, 3, &backup)
	r.must(err)
	r.start(0, 1, 2)
	r.eventually(func(ctx context.Context) error {
		_, err := r.node(0).Submit(ctx, submission("new/call"))
		return err
	})
	r.answersAsEver(1)
}

// Two tokens file all that they may. The bucket is in another region, as it is for two coordinators of three.
func TestOneCallsLargeReportsLeaveItsNeighboursAndTheListingReadable(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	const period, roundTrip = 10 * time.Second, 120 * time.Millisecond
	r, storage := newRig(t, 1), s3test.Start(t, nil)
	r.useStorage(storage, time.Hour)
	r.configs[0].SealAfter = period
	r.start(0)
	r.leader()
	time.Sleep(time.Until(time.Now().Truncate(period).Add(period))) // so that one file holds them all
	for _, party := range []string{"a", "b"} {
		// Parquet cannot hold such a date, so each is kept twice over.
		for stay := range uint64(100) {
			rep := report.Report{Call: "large", Party: party, Stay: report.StayName(stay), Started: time.Now().AddDate(300, 0, 0).UTC()}
			noise := make([]byte, (report.MaxSize-200)*3/4)
			rand.Read(noise)
			rep.Region = base64.StdEncoding.EncodeToString(noise)
			body, _ := json.Marshal(rep)
			r.must(rep.Check())
			r.eventually(func(ctx context.Context) error {
				_, err := r.node(0).Submit(ctx, archive.Submission{ID: rep.ID(), Born: time.Now().UnixMilli(), Body: body})
				return err
			})
			r.acked = append(r.acked, rep.ID())
		}
	}
	r.submit(0, 1)
	r.allSealed(storage)
	storage.Harm(func(w http.ResponseWriter, req *http.Request, next http.Handler) {
		time.Sleep(roundTrip)
		next.ServeHTTP(w, req)
	})
	_, get := r.node(0).Get(t.Context(), r.acked[len(r.acked)-1])
	_, list := r.node(0).Page(t.Context(), 0)
	if get != nil || list != nil {
		t.Errorf("another call's report: %v\nthe listing: %v", get, list)
	}
}

// A restored store has the start of a file's reports, and they expire before the rest are due.
func TestAFileThatNoManifestNamesIsKeptUntilItsLastReportIsDue(t *testing.T) {
	need.TimeOrCI(t)
	r, storage := sealing(t, 3*time.Second)
	r.submit(0, 1)
	leader := r.node(r.leader())
	r.eventually(func(context.Context) error {
		if s := leader.disk.archive.State(); s.Expired == 0 {
			return fmt.Errorf("not expired yet: %+v", s)
		}
		return nil
	})
	draft := sealed.NewDraft()
	for p := range archive.Position(2) {
		stored := time.Now().Add(time.Duration(p) * time.Hour) // the last is not due, however long the upload takes
		r.must(draft.Add(archive.Record{Position: p + 1, Stored: stored.UnixMilli(), ID: fmt.Sprint("call/", p), Body: []byte("{}")}))
	}
	file, err := r.configs[0].Bucket.Put(t.Context(), draft, leader.disk.archive.State().Cluster)
	r.must(err)
	r.sweep()
	if !slices.Contains(storage.Files(), file.Name) {
		t.Error("it was deleted with its first report")
	}
}

// The other two still have the index.
func TestANewDiskJoinsThoughAFileAndItsIndexAreBothLost(t *testing.T) {
	need.Time(t)
	t.Parallel()
	r, storage := newRig(t, 3), s3test.Start(t, nil)
	r.useStorage(storage, time.Hour)
	r.start(0, 1, 2)
	r.submit(0, 5)
	r.allSealed(storage)
	lost := storage.Files()[0]
	storage.Write(lost, nil)
	storage.Write("_index/"+strings.TrimSuffix(lost, ".parquet"), nil)
	r.wipe(2)
	r.start(2)
	ctx, cancel := context.WithTimeout(t.Context(), 2*deadAfter)
	defer cancel()
	r.must(nodetest.Retry(ctx, time.Minute, func(ctx context.Context) error {
		_, err := r.node(2).Submit(ctx, submission("new/call"))
		return err
	}))
	for _, id := range r.acked {
		if verdict, _ := r.node(2).Submit(t.Context(), submission(id)); verdict == archive.Stored {
			t.Errorf("%s is stored a second time", id)
		}
	}
}

func TestARestoredStoreOpensThoughAFileAndItsIndexAreBothLost(t *testing.T) {
	need.Time(t)
	r, storage := sealing(t, time.Hour)
	r.submit(0, 5)
	r.allSealed(storage)
	var backup bytes.Buffer
	r.eventually(func(ctx context.Context) error { return r.node(0).Backup(ctx, &backup) })
	r.wipe(0, 1, 2)
	for _, lost := range storage.Files() { // there are two if a second ended among the reports
		storage.Write(lost, nil)
		storage.Write("_index/"+strings.TrimSuffix(lost, ".parquet"), nil)
	}
	_, err := Restore(r.configs[0].Dir, 3, &backup)
	r.must(err)
	r.start(0, 1, 2)
	for i := range 3 {
		r.acknowledgesSoon(i)
		for _, id := range r.acked {
			_, get := r.node(i).Get(t.Context(), id)
			if verdict, _ := r.node(i).Submit(t.Context(), submission(id)); verdict == archive.Stored || get == nil {
				t.Errorf("node %d does not know that %s is lost: %v", i, id, get)
			}
		}
	}
}
