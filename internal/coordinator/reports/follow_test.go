package reports

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
)

func TestANodeWhoseDiskHasFailedFollowsTheOthersReports(t *testing.T) {
	r := running(t)
	r.node(2).fail(errors.New("it is corrupt"))
	r.eventually(func(ctx context.Context) error {
		page, err := r.node(2).Follow(ctx, 10)
		if err == nil && (len(page.Records) != len(r.acked)-10 || page.Records[0].Position != 11) {
			t.Errorf("after 10 of %d it has %d", len(r.acked), len(page.Records))
		}
		return err
	})
	if page, err := r.node(2).Follow(t.Context(), math.MaxInt64); err != nil || int(page.Last) != len(r.acked) {
		t.Errorf("the end is at %d: %v", page.Last, err)
	}
}

func TestAFollowerOfTheStoreIsToldHowFarAMissingFileReaches(t *testing.T) {
	need.TimeOrCI(t)
	r, storage := sealing(t, time.Hour)
	r.submit(0, 1)
	r.allSealed(storage)
	storage.Write(storage.Files()[0], nil)
	_, err := r.node(1).Follow(t.Context(), 0)
	if bad, ok := errors.AsType[Unreadable](err); !ok || bad.UpTo == 0 {
		t.Errorf("it is told %#v", err)
	}
}

func TestANodeWhoseDiskHangsFollowsTheOthersReports(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	recovered := make(chan struct{})
	r, sick, well := sickDisks(t, func() error { <-recovered; return nil })
	defer close(recovered)
	r.submit(well, 5)
	r.eventually(func(ctx context.Context) error {
		page, err := r.node(sick).Follow(ctx, 0)
		if err == nil && len(page.Records) != len(r.acked) {
			err = errors.New("it lacks some")
		}
		return err
	})
}
