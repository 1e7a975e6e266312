package consensus

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/harborline/internal/proving/need"
)

var allOfThree = []Answer{{ID: 0, Fit: true}, {ID: 1, Fit: true}, {ID: 2, Fit: true}, withPromise(highBallot)}

// onDisks starts three nodes on disks in memory, which ask before each write.
func onDisks(t *testing.T, beforeWrite func() error) (*rig, []*vfs.MemFS) {
	t.Parallel()
	r := newRig(t, 3)
	disks := []*vfs.MemFS{vfs.NewCrashableMem(), vfs.NewCrashableMem(), vfs.NewCrashableMem()}
	for i, disk := range disks {
		r.configs[i].FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			switch op.Kind {
			case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpRename:
				return beforeWrite()
			}
			return nil
		}))
	}
	r.start(r.all()...)
	r.propose(0, 20)
	return r, disks
}

// It comes at each of the first 24 writes in turn. Half of what was not synced survives.
func TestAPowerCutDuringAFoundingLosesNothing(t *testing.T) {
	need.Time(t)
	for at := range int64(24) {
		t.Run(fmt.Sprint(at), func(t *testing.T) {
			var left atomic.Int64
			var mu sync.Mutex
			var cut func()
			r, disks := onDisks(t, func() error {
				mu.Lock()
				defer mu.Unlock()
				if left.Add(-1) == 0 {
					cut()
				}
				return nil
			})
			var images []vfs.FS
			mu.Lock()
			cut = sync.OnceFunc(func() {
				for _, disk := range disks {
					images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(at), 0))}))
				}
			})
			mu.Unlock()
			left.Store(at + 1)
			r.node(0).found(allOfThree)
			cut()
			r.stop(r.all()...)
			for i, image := range images {
				r.configs[i].FS = image
			}
			r.start(r.all()...)
			r.haveAll(r.all()...)
		})
	}
}

func TestDisksThatFillDuringAFoundingCostOnlyTime(t *testing.T) {
	need.Time(t)
	for at := range int64(6) {
		t.Run(fmt.Sprint(at), func(t *testing.T) {
			var armed atomic.Bool
			var left atomic.Int64
			r, _ := onDisks(t, func() error {
				if armed.Load() && left.Add(-1) < 0 {
					return syscall.ENOSPC
				}
				return nil
			})
			left.Store(3 * at)
			armed.Store(true)
			time.AfterFunc(5*time.Second, func() { armed.Store(false) })
			r.node(0).found(allOfThree)
			r.propose(1, 5)
			r.haveAll(r.all()...)
		})
	}
}
