package reports

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/nodetest"
)

// acknowledgesSoon allows as long as the audit does.
func (r *rig) acknowledgesSoon(i int) {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), 10*time.Second)
	defer cancel()
	report := submission("sound/majority")
	if err := nodetest.Retry(ctx, time.Minute, func(ctx context.Context) error { _, err := r.node(i).Submit(ctx, report); return err }); err != nil {
		r.t.Errorf("a majority is up, with sound disks, and node %d says: %v", i, r.node(i).Status().Err)
	}
}

func TestAMajorityAcknowledgesWhenOneNodeReturnsAsAnotherGoes(t *testing.T) {
	need.Time(t)
	t.Parallel()
	need.Fix(t, "U2")
	r := newRig(t, 3)
	r.start(0, 1, 2)
	r.submit(0, 10)
	r.haveAll(0, 1, 2)
	r.stop(2)
	r.member(2, false)
	r.stop(1)
	r.start(2)
	r.acknowledgesSoon(0)
}

func TestOneOfFiveRestartsBesideTwoThatAreLongDead(t *testing.T) {
	need.Time(t)
	t.Parallel()
	r := newRig(t, 5)
	r.start(0, 1, 2, 3, 4)
	r.submit(0, 10)
	r.stop(3, 4)
	time.Sleep(25 * time.Second) // twice as long as it takes to take one out
	r.submit(0, 10)
	r.stop(2)
	r.start(2)
	r.acknowledgesSoon(0)
}

func TestOneOfFiveLosesNothingWithAnOldOrEmptyDiskBesideTwoDead(t *testing.T) {
	need.Time(t)
	t.Parallel()
	r := newRig(t, 5)
	r.start(0, 1, 2, 3, 4)
	r.submit(0, 10)
	r.haveAll(0, 1, 2, 3, 4)
	rollBacks := []func(){r.remember(0), r.remember(1), r.remember(2)}
	r.stop(3, 4)
	r.eventually(func(context.Context) error {
		for i := range 3 {
			if len(r.node(i).disk.log.Standing().Members) != 4 {
				return errors.New("nobody is out")
			}
		}
		return nil
	})
	for i, harm := range append(rollBacks, func() { r.wipe(0) }) { // one of them leads
		r.submit(i%3, 10)
		harm()
		r.start(i % 3)
		r.haveAll(0, 1, 2)
	}
	r.start(3, 4)
	r.haveAll(3, 4)
}
