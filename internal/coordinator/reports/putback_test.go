package reports

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/proving/s3test"
)

// takesNoRival offers other content for a report, with a token from some time.
func (r *rig) takesNoRival(id string, issued time.Time) {
	r.t.Helper()
	r.leader()
	for range 20 { // one try may run out of patience
		verdict, err := r.node(0).Submit(r.t.Context(), archive.Submission{ID: id, Born: issued.UnixMilli(), Body: []byte("other")})
		if err == nil && verdict != archive.Conflict {
			r.t.Fatalf("a rival of %s was acknowledged", id)
		}
	}
}

func TestADiskThatIsPutBackWhileTheStorageIsAwayTakesNoRivalOfASealedReport(t *testing.T) {
	r, storage, _ := threeFiles(t)
	rollBack, issued := r.remember(0), time.Now()
	r.submit(0, 1)
	r.allSealed(storage)
	rollBack()
	storage.Harm(s3test.Faults["refuses key"])
	for range 2 {
		r.stop(0)
		r.start(0)
		r.takesNoRival(r.acked[3], issued)
		r.submit(0, 1)
	}
	storage.Harm(nil)
	r.reads(0, r.acked...)
}

func (r *rig) savesInMemo(field string) {
	r.t.Helper()
	r.eventually(func(context.Context) error {
		if saved, _ := os.ReadFile(r.configs[0].Dir + "/" + memoFile); !bytes.Contains(saved, []byte(field)) {
			return fmt.Errorf("the memo is %s", saved)
		}
		return nil
	})
}

func TestAShortStopWhileTheStorageIsAwayHoldsUpNoReport(t *testing.T) {
	r, storage := unsealed(t)
	r.leader()
	r.stop(0)
	r.useStorage(storage, time.Hour)
	r.configs[0].SealAfter = 100 * time.Second
	r.start(0)
	r.savesInMemo("current")
	r.stop(0)
	storage.Harm(s3test.Faults["refuses key"])
	r.start(0)
	old := submission("old/token")
	old.Born -= (30 * time.Minute).Milliseconds()
	r.eventually(func(ctx context.Context) error { _, err := r.node(0).Submit(ctx, old); return err })
}

func TestAFileThatWasSealedLaterAndIsLostWithItsIndexIsMissedUntilItIsBack(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		file     int
		restored bool
	}{{3, false}, {4, false}, {3, true}, {4, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			r, storage, backup := threeFiles(t)
			rollBack, issued := r.remember(0), time.Now()
			r.sealSingly(storage, 2)
			rollBack()
			name, id := storage.Files()[c.file], r.acked[c.file]
			putBack := lose(storage, name, indexOf(name))
			if c.restored {
				r.restoreAlone(backup)
			}
			for range 2 { // the second time, other files have those positions
				r.stop(0)
				r.start(0)
				r.takesNoRival(id, issued)
				r.submit(0, 1)
				r.sealsAll()
				r.doubts(0, id)
				r.tellsOfStorage(0, "back")
			}
			putBack()
			r.settles()
			r.reads(0, r.acked...)
		})
	}
}
