package consensus

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/harborline/internal/proving/need"
)

// Each sync takes less than the time after which a disk counts as hung. The median of its writes would not move until the eighth.
func TestALeaderWhoseDiskTurnsVerySlowIsReplacedWithinAFewWrites(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	r := newRig(t, 3)
	var slow [3]atomic.Bool
	for id := range slow {
		r.configs[id].FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if slow[id].Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
				time.Sleep(stallLimit * 3 / 4)
			}
			return nil
		}))
	}
	r.start(r.all()...)
	r.propose(0, 20)
	for range 20 { // one at a time, so that each is a write
		r.propose(0, 1)
	}
	sick := r.leader()
	writes := func() uint64 { return r.node(sick).disk.Log.Standing().Writes }
	began, well := writes(), (sick+1)%3
	slow[sick].Store(true)
	defer slow[sick].Store(false)
	for leader := sick; leader == sick || leader == Nobody; leader, _ = r.node(well).Leader() {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		r.offer(ctx, well)
		<-ctx.Done()
		if cancel(); writes()-began >= 8 {
			t.Fatal("it still leads after eight slow writes")
		}
	}
}
