package reports

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/hashicorp/raft"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/nodetest"
)

// fillable starts three nodes, and returns the room that is left on the disk of each.
func fillable(t *testing.T) (*rig, *[3]atomic.Uint64) {
	t.Parallel()
	r, free := newRig(t, 3), new([3]atomic.Uint64)
	for i := range free {
		free[i].Store(rosterRoom)
		r.configs[i].FS = gaugedFS{vfs.Default, &free[i]}
	}
	r.start(0, 1, 2)
	r.submit(0, 20)
	r.haveAll(0, 1, 2)
	return r, free
}

// withAndWithoutTails plays a test as it is, and again with nodes that do not give the ends of their logs.
func withAndWithoutTails(t *testing.T, play func(r *rig, free *[3]atomic.Uint64)) {
	need.TimeOrCI(t)
	t.Parallel()
	for name, refused := range map[string]string{"with": "", "without": "tail"} {
		t.Run(name, func(t *testing.T) {
			r, free := fillable(t)
			r.refused.Store(refused)
			play(r, free)
		})
	}
}

func TestTwoSoundNodesElectALeaderThoughAFullOneHasALongerLog(t *testing.T) {
	withAndWithoutTails(t, func(r *rig, free *[3]atomic.Uint64) {
		sick := r.leader()
		a, b := (sick+1)%3, (sick+2)%3
		r.stop(a, b)
		r.node(sick).Submit(t.Context(), submission("never/committed"))
		free[sick].Store(0)
		r.start(a, b)
		r.submit(a, 5)
		r.haveAll(a, b)
		free[sick].Store(rosterRoom)
		r.haveAll(sick)
	})
}

// outrun stops both followers, and gives the leader an entry that they lack.
func (r *rig) outrun() (sick, a, b int) {
	sick = r.leader()
	a, b = (sick+1)%3, (sick+2)%3
	r.stop(a, b)
	leader := r.node(sick)
	before := leader.node.Answer().Last
	go leader.commit(archive.Command{}, nil)
	r.eventually(func(context.Context) error {
		if own := leader.node.Answer(); own.Leader && own.Last == before {
			return errors.New("its log is no longer than the others'")
		}
		return nil
	})
	return sick, a, b
}

func TestTwoSoundNodesElectALeaderThoughThatOneHasRestartedToo(t *testing.T) {
	withAndWithoutTails(t, func(r *rig, free *[3]atomic.Uint64) {
		sick, a, b := r.outrun()
		r.stop(sick)
		free[sick].Store(0)
		r.start(0, 1, 2)
		r.submit(a, 5)
		r.haveAll(a, b)
	})
}

// A peer of release d32179ec votes only for a log as long as the full one's.
func TestAFullDisksLogIsCopiedEvenWhereItWasNeverCommitted(t *testing.T) {
	need.TimeOrCI(t)
	r, free := fillable(t)
	sick, a, _ := r.outrun()
	r.stop(sick)
	free[sick].Store(0)
	r.refused.Store("raft")
	r.start(0, 1, 2)
	r.says(a, "catching up")
	if own, longest := r.node(a).node.Answer().Last, r.node(sick).node.Answer().Last; own != longest {
		t.Errorf("its log ends at %v, and the full one's at %v", own, longest)
	}
}

func TestTwoSoundNodesElectALeaderThoughTheFullOneDiesOnceTheyHavePassedTheirVoteGuards(t *testing.T) {
	need.TimeOrCI(t)
	r, free := fillable(t)
	sick, a, b := r.outrun()
	r.stop(sick)
	free[sick].Store(0)
	r.hung.Store(true)
	r.start(sick, a, b)
	r.eventually(func(context.Context) error {
		if r.node(a).node.Answer().Starting || r.node(b).node.Answer().Starting {
			return errors.New("one is at its gate")
		}
		return nil
	})
	r.stop(sick)
	r.submit(a, 5)
	r.haveAll(a, b)
}

// The node that was to lose its vote is also behind the other, so it has something to copy.
func TestNobodyCopiesFromAFullDiskAStepOutThatWasNeverCommitted(t *testing.T) {
	need.TimeOrCI(t)
	r, free := fillable(t)
	sick := r.leader()
	sound, silent := (sick+1)%3, (sick+2)%3
	r.stop(silent)
	r.submit(sick, 5)
	r.stop(sound, sick)
	r.must(withDisk(t.Context(), r.configs[sick], func(d *disk) error {
		members, was := consensus.AllOf(3), d.log.Standing()
		members.Servers[silent].Suffrage = raft.Nonvoter
		step := &raft.Log{Term: was.Last.Term, Index: was.Last.Index + 1, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(members)}
		return errors.Join(d.log.StoreLog(step), d.log.Attest(raftlog.Witness{From: was.Unwitnessed(), Last: raftlog.Point{Term: step.Term, Index: step.Index}}))
	}))
	free[sick].Store(0)
	r.start(0, 1, 2)
	r.submit(sound, 5)
	r.haveAll(sound, silent)
}

// crashedOnAFullDisk returns three stopped nodes. The one with the longest log could not save what it had heard.
func crashedOnAFullDisk(t *testing.T) (_ *rig, a, b int) {
	r, free := fillable(t)
	sick, a, b := r.outrun()
	r.stop(sick)
	r.must(withDisk(t.Context(), r.configs[sick], func(d *disk) error { return d.log.Attest(raftlog.Witness{}) }))
	free[sick].Store(0)
	return r, a, b
}

func TestTwoSoundNodesCopyTheLongestLogFromAFullDiskAfterACrash(t *testing.T) {
	need.TimeOrCI(t)
	r, a, b := crashedOnAFullDisk(t)
	r.start(0, 1, 2)
	r.submit(a, 5)
	r.haveAll(a, b)
}

func TestACopyOfTheLongestLogIsTriedUntilItIsMade(t *testing.T) {
	need.TimeOrCI(t)
	r, a, b := crashedOnAFullDisk(t)
	r.refused.Store("tail")
	r.start(0, 1, 2)
	r.says(a, "waiting for the disks")
	r.says(b, "waiting for the disks")
	r.refused.Store("")
	r.submit(a, 5)
	r.haveAll(a, b)
}

func TestReportsThatOnlyAFullDiskHasAreCopiedFromIt(t *testing.T) {
	need.TimeOrCI(t)
	r, free := withAnOldDisk(t)
	free[0].Store(0)
	r.start(0, 1, 2)
	r.submit(1, 5)
	r.haveAll(1, 2)
}

// So it need not be waited for after a crash either.
func TestANodeWithNoLeaderSavesWhatItHasHeard(t *testing.T) {
	need.TimeOrCI(t)
	r, _ := fillable(t)
	r.stop(1, 2)
	r.eventually(func(context.Context) error {
		if own := r.node(0).node.Answer(); own.Unwitnessed() == own.Last {
			return errors.New("it has not")
		}
		return nil
	})
}

func TestDisksThatWaitForRoomAreNotCalledLost(t *testing.T) {
	need.TimeOrCI(t)
	r, free := fillable(t)
	r.stop(2)
	r.submit(0, 5)
	r.stop(0, 1)
	free[0].Store(0)
	free[1].Store(0)
	r.start(0, 1, 2)
	r.says(2, "waiting for the disks of coordinators [0 1]")
	free[0].Store(rosterRoom)
	free[1].Store(rosterRoom)
	r.haveAll(0, 1, 2)
}

func TestRunningOutOfOpenFilesCostsOnlyTime(t *testing.T) {
	t.Parallel()
	r, refusals := newRig(t, 1), new(atomic.Int64)
	r.configs[0].FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && refusals.Add(-1) >= 0 {
			return syscall.EMFILE
		}
		return nil
	}))
	refusals.Store(2)
	r.start(0)
	r.submit(0, 5)
}

// withAnOldDisk returns three stopped nodes. Only node 0 has the last reports, and knows that node 1 has gone back.
func withAnOldDisk(t *testing.T, meanwhile ...func(*rig)) (*rig, *[3]atomic.Uint64) {
	r, free := fillable(t)
	r.stop(0, 1, 2)
	putBack := nodetest.Image(t, r.configs[1].Dir)
	free[2].Store(0) // so that it saves nothing of what follows
	r.start(0, 1, 2)
	r.submit(0, 5)
	for _, more := range meanwhile {
		more(r)
	}
	r.haveAll(0)
	r.stop(0, 1, 2)
	free[2].Store(rosterRoom)
	r.wipe(1)
	putBack()
	return r, free
}

func TestANodeThatRestartsOnAFullDiskStillShowsUpAnOldOne(t *testing.T) {
	need.TimeOrCI(t)
	r, free := withAnOldDisk(t)
	free[0].Store(0)
	r.configs[0].FS = errorfs.Wrap(r.configs[0].FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLock && free[0].Load() == 0 { // as where every change is a copy
			return syscall.ENOSPC
		}
		return nil
	}))
	r.hung.Store(true)
	r.start(0, 1, 2)
	r.says(1, "waiting for the disks of coordinators [0]")
	free[0].Store(rosterRoom)
	r.haveAll(0, 1, 2)
}

// Only node 0's state shows that anything is missing.
func TestAFullDiskWhoseLogIsCutShortStillShowsUpAnOldOne(t *testing.T) {
	need.TimeOrCI(t)
	r, free := fillable(t)
	r.stop(0, 1, 2)
	logDir := filepath.Join(r.configs[0].Dir, logFolder)
	cutLog, putBack := nodetest.Image(t, logDir), nodetest.Image(t, r.configs[1].Dir)
	free[2].Store(0)
	r.start(0, 1, 2)
	r.submit(0, 5)
	r.haveAll(0)
	r.must(r.node(0).disk.sync())
	r.stop(0, 1, 2)
	r.wipe(1)
	r.must(os.RemoveAll(logDir))
	cutLog()
	putBack()
	free[0].Store(0)
	free[2].Store(rosterRoom)
	r.start(0, 1, 2)
	r.says(2, "to open their disks")
}

// Node 0 has the only copy of more entries than the end of a log that it can give while it is full.
func TestReportsThatOnlyAFullDiskHasAreCopiedHoweverFarBehindTheOthersAre(t *testing.T) {
	need.TimeOrCI(t)
	need.Fix(t, "DI4")
	r, free := withAnOldDisk(t, func(r *rig) {
		for range 1100 {
			r.eventually(r.node(0).current)
		}
	})
	free[0].Store(0)
	r.start(0, 1, 2)
	r.must(nodetest.Retry(t.Context(), 15*time.Second, r.node(2).current))
	r.haveAll(2)
}

func TestATableThatIsSlowToSyncShutsNothing(t *testing.T) {
	need.Time(t)
	t.Parallel()
	r, slow := newRig(t, 1), new(atomic.Bool)
	r.configs[0].FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".sst") && slow.CompareAndSwap(true, false) {
			time.Sleep(3 * time.Second)
			r.submit(0, 1) // while the sync has yet to return
		}
		return nil
	}))
	r.start(0)
	r.submit(0, 5)
	slow.Store(true)
	if r.must(r.node(0).disk.db.Flush()); slow.Load() {
		t.Error("no table was synced")
	}
}

func TestADiskThatFailsAsItOpensStillShowsUpAnOldOne(t *testing.T) {
	need.TimeOrCI(t)
	r, _ := withAnOldDisk(t)
	sound := r.configs[0].FS
	r.configs[0].FS = errorfs.Wrap(sound, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLock {
			return syscall.EROFS
		}
		return nil
	}))
	r.start(0, 1, 2)
	r.says(2, "may hold more than any other")
	r.stop(0)
	r.configs[0].FS = sound
	r.start(0)
	r.haveAll(0, 1, 2)
}

func TestANodeWhoseLogIsDamagedStillShowsUpAnOldDisk(t *testing.T) {
	need.TimeOrCI(t)
	r, _ := withAnOldDisk(t)
	manifests, _ := filepath.Glob(filepath.Join(r.configs[0].Dir, logFolder, "MANIFEST-*"))
	for _, name := range manifests {
		r.must(os.Rename(name, name+".away"))
	}
	r.start(0, 1, 2)
	r.says(2, "may hold more than any other")
	r.stop(0)
	for _, name := range manifests {
		r.must(os.Rename(name+".away", name))
	}
	r.start(0)
	r.haveAll(0, 1, 2)
}
