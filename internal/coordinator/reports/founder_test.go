package reports

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/nodetest"
)

// restoredWithAFileAway returns three stopped nodes, of which node 0 has taken in all but one of the bucket's files.
// rollBack returns that node to just after the restore, and has it take them in again.
func restoredWithAFileAway(t *testing.T) (r *rig, putFileBack, rollBack func()) {
	old, storage, backup := threeFiles(t)
	old.stop(0)
	r = newRig(t, 3)
	r.acked = old.acked
	r.useStorage(storage, time.Hour)
	_, err := Restore(r.configs[0].Dir, 3, bytes.NewReader(backup))
	r.must(err)
	putDiskBack, putFileBack := nodetest.Image(t, r.configs[0].Dir), lose(storage, storage.Files()[1])
	r.must(AdoptFiles(t.Context(), r.configs[0]))
	return r, putFileBack, func() {
		r.wipe(0)
		putDiskBack()
		r.must(AdoptFiles(t.Context(), r.configs[0]))
	}
}

func TestAFounderThatIsPutBackToBeforeItsFirstStartNumbersReportsAsTheOthersDo(t *testing.T) {
	r, putFileBack, rollBack := restoredWithAFileAway(t)
	r.start(0, 1, 2)
	putFileBack()
	r.reads(0, r.acked...)
	r.haveAll(0, 1, 2)
	rollBack()
	r.start(0)
	r.reads(0, r.acked...)
	r.haveAll(0)
}

// cutOnceRefilled gives some nodes disks in memory, and holds each up at the first write to its log after a refill.
// The result waits for all to get there, and cuts their power.
func (r *rig) cutOnceRefilled(ids ...int) (cut func()) {
	disks, refilled := map[int]*vfs.MemFS{}, make([]atomic.Bool, len(r.configs))
	held, release := context.WithCancel(r.t.Context())
	for _, id := range ids {
		logDir := filepath.Join(r.configs[id].Dir, logFolder)
		disks[id] = vfs.NewCrashableMem()
		r.configs[id].FS = errorfs.Wrap(disks[id], errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileWrite || filepath.Dir(op.Path) != logDir {
				return nil
			} else if s := r.node(id); s != nil && s.node.Answer().Applied > 0 {
				refilled[id].Store(true)
				<-held.Done()
			}
			return nil
		}))
	}
	return func() {
		defer release()
		for _, id := range ids {
			r.eventually(func(context.Context) error {
				if !refilled[id].Load() {
					return errors.New("it has not refilled")
				}
				return nil
			})
			r.configs[id].FS = disks[id].CrashClone(vfs.CrashCloneCfg{})
		}
	}
}

// One of the others passes its vote guard before the founder does, and all lose power once they have copied it.
func TestAFounderThatIsPutBackBeforeTheFirstElectionNumbersReportsAsTheOthersDo(t *testing.T) {
	need.TimeOrCI(t)
	r, putFileBack, rollBack := restoredWithAFileAway(t)
	cutPower := r.cutOnceRefilled(1, 2)
	r.refused.Store("raft")
	r.deaf.Store(1) // which holds the founder at its vote guard
	r.start(0, 1, 2)
	r.eventually(func(context.Context) error {
		if !r.node(1).node.Refilling() {
			return errors.New("node 1 is still at the gate")
		}
		return nil
	})
	if _, err := r.node(1).peers.page(t.Context(), 0, archive.Want{Count: 1}); err == nil {
		t.Error("the founder gave a page from its gate")
	}
	r.deaf.Store(-1)
	cutPower()
	r.stop(0, 1, 2)
	putFileBack()
	rollBack()
	r.refused.Store("")
	r.start(0, 1, 2)
	r.submit(1, 5)
	for id := range 3 {
		r.reads(id, r.acked...)
	}
	r.haveAll(0, 1, 2)
}

func TestAFounderThatIsPutBackDoesNotAskForFullDisksToBeEmptied(t *testing.T) {
	need.TimeOrCI(t)
	r, putFileBack, rollBack := restoredWithAFileAway(t)
	free := new(atomic.Uint64)
	free.Store(rosterRoom)
	r.configs[1].FS, r.configs[2].FS = gaugedFS{vfs.Default, free}, gaugedFS{vfs.Default, free}
	r.start(0, 1, 2)
	putFileBack()
	r.submit(0, 5)
	r.reads(0, r.acked...)
	r.stop(0, 1, 2)
	rollBack()
	free.Store(0)
	r.start(0, 1, 2)
	r.says(0, "keep their folders")
	free.Store(rosterRoom)
	r.reads(0, r.acked...)
}

func TestAFolderThatWasRestoredForAnotherSizeIsNotCalledFailed(t *testing.T) {
	r, _ := unsealed(t)
	backup := r.backUp()
	r.wipe(0)
	_, err := Restore(r.configs[0].Dir, 3, bytes.NewReader(backup))
	r.must(err)
	r.start(0)
	if r.says(0, "cluster of 3"); strings.Contains(r.node(0).Status().Err.Error(), "failed") {
		t.Error(r.node(0).Status().Err)
	}
}

// Before the first election nothing has been acknowledged, however many of the others are emptied.
func TestEmptyingTheOthersBeforeTheFirstElectionIsNoLoss(t *testing.T) {
	need.TimeOrCI(t)
	r, putFileBack, _ := restoredWithAFileAway(t)
	putFileBack()
	r.refused.Store("page")
	r.start(0, 1, 2)
	r.eventually(func(context.Context) error {
		if answers := r.node(0).node.Answers(); slices.ContainsFunc(answers, func(a consensus.Answer) bool { return a.Starting }) || len(answers) < 3 {
			return errors.New("the founder has not seen them pass")
		}
		return nil
	})
	r.wipe(1, 2)
	r.refused.Store("")
	r.start(1, 2)
	r.reads(1, r.acked...)
}

func TestAFounderWaitsForPeersOfTheLastReleaseToBeUpgraded(t *testing.T) {
	need.TimeOrCI(t)
	r, _, _ := restoredWithAFileAway(t)
	keys, err := auth.Load(filepath.Dir(r.configs[0].Dir), auth.Coordinator)
	r.must(err)
	r.configs[0].Peers = slices.Clone(r.configs[0].Peers)
	for id := 1; id < 3; id++ {
		r.configs[0].Peers[id] = nodetest.Serve(t, keys.ServerTLS(), func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"id":%d,"size":3,"starting":true,"led":-1,"fit":true,"blank":true}`, id)
		})
	}
	r.start(0)
	r.says(0, "[1 2] run release d32179ec")
}
