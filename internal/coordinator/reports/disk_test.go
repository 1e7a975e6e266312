package reports

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/proving/need"
)

// oneSupply puts the disks of all nodes on one supply of power, and returns what cuts it. They must all stop in one
// instant: a disk that stopped while its node still spoke to the others would be a disk that has been rolled back.
func (r *rig) oneSupply() (cut func(vfs.CrashCloneCfg)) {
	files := vfs.NewCrashableMem()
	for i := range r.configs {
		r.configs[i].FS = files
	}
	return func(c vfs.CrashCloneCfg) {
		files = files.CrashClone(c)
		for i := range r.configs {
			r.configs[i].FS = files
			r.stop(i)
		}
	}
}

// powerCut stores reports, cuts the power of all nodes, and returns how many
// were lost. Of the blocks that were not synced, some percent happen to survive.
func powerCut(t *testing.T, percent int) int {
	r := newRig(t, 3)
	cut := r.oneSupply()
	r.start(0, 1, 2)
	r.submit(1, 3000)
	cut(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(1, 1))})
	r.start(0, 1, 2)
	return r.missing(2)
}

func TestReportsSurviveAPowerCutOnEveryNode(t *testing.T) {
	t.Parallel()
	for _, percent := range []int{0, 50} {
		if lost := powerCut(t, percent); lost > 0 {
			t.Errorf("lost %d reports, with %d%% of what was not synced kept", lost, percent)
		}
	}
}

func TestAPowerCutLosesReportsWithoutFsync(t *testing.T) {
	need.TimeOrCI(t)
	consensus.Without = "fsync"
	t.Cleanup(func() { consensus.Without = "" })
	if powerCut(t, 0) == 0 {
		t.Error("nothing was lost, so the power cut does not test fsync")
	}
}

// sickDisks starts a cluster, and then has symptom answer every write to its leader's disk.
func sickDisks(t *testing.T, symptom func() error) (r *rig, sick, well int) {
	return sickFolders(t, "", symptom)
}

// sickFolders spares all but one folder of that disk.
func sickFolders(t *testing.T, folder string, symptom func() error) (r *rig, sick, well int) {
	r = newRig(t, 3)
	var ill [3]atomic.Bool
	for i := range r.configs {
		r.configs[i].FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if ill[i].Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && (folder == "" || strings.HasPrefix(op.Path, filepath.Join(r.configs[i].Dir, folder))) {
				return symptom()
			}
			return nil
		}))
	}
	r.start(0, 1, 2)
	for i := range 3 {
		r.submit(i, 20)
	}
	sick = r.leader()
	ill[sick].Store(true)
	return r, sick, (sick + 1) % 3
}

func TestAFullDiskStopsOneNodeAndSaysWhy(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	r, sick, well := sickDisks(t, func() error { return syscall.ENOSPC })
	r.submit(well, 50)
	r.says(sick, "no space left")
	r.haveAll(well)

	// It still tells of its past, so the others can restart.
	r.stop(well)
	r.start(well)
	r.haveAll(well)
}

func TestALeaderWhoseDiskHangsIsReplaced(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	recovered := make(chan struct{})
	r, _, well := sickDisks(t, func() error { <-recovered; return nil })
	r.submit(well, 50)
	close(recovered)
	r.haveAll(0, 1, 2)
}

// The log has files that were allocated before the disk filled, so its writes go on.
func TestALeaderWithNoRoomForItsArchiveIsReplaced(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	var cleared atomic.Bool
	r, sick, well := sickFolders(t, archiveFolder, func() error {
		if cleared.Load() {
			return nil
		}
		return syscall.ENOSPC
	})
	for n := range 20 { // more than a young archive keeps in memory
		report := submission(fmt.Sprint("large/", n))
		report.Body = make([]byte, 50_000)
		r.eventually(func(ctx context.Context) error {
			_, err := r.node(well).Submit(ctx, report)
			return err
		})
	}
	r.says(sick, "no space left")
	cleared.Store(true)
	r.submit(sick, 10)
	r.haveAll(0, 1, 2)
}

func TestFullDisksCarryOnByThemselvesOnceCleared(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	r := newRig(t, 3)
	var full atomic.Bool
	for i := range r.configs {
		r.configs[i].FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpCreate) {
				return syscall.ENOSPC
			}
			return nil
		}))
	}
	r.start(0, 1, 2)
	r.submit(0, 20)
	leader := r.leader() // first, as no leader is ready once it has found its disk full
	full.Store(true)
	r.says(leader, "no space left")
	restarted := (leader + 1) % 3
	r.stop(restarted)
	r.start(restarted)
	r.says(restarted, "no space left")
	full.Store(false)
	r.submit(restarted, 20)
	r.haveAll(0, 1, 2)
}

func TestANodeStoppedWhileAWriteWaitsForRoomOpensAgain(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	r := newRig(t, 1)
	var full atomic.Bool
	r.configs[0].FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	r.start(0)
	r.submit(0, 20)
	full.Store(true)
	r.says(0, "no space left")
	r.stop(0)
	full.Store(false)
	r.start(0)
	r.must(context.Cause(r.node(0).ctx))
	r.submit(0, 20)
	r.haveAll(0)
}

func TestALeaderWithASlowDiskStepsAside(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	r, slow, well := sickDisks(t, func() error { time.Sleep(100 * time.Millisecond); return nil })
	r.eventually(func(context.Context) error {
		if r.leader() == slow {
			return errors.New("it still leads")
		}
		return nil
	})
	r.submit(well, 50)
	r.haveAll(0, 1, 2)
}

// The corrupt disk is the leader's, and its log may be the longest.
func TestTheSoundNodesCarryOnAfterAPowerCutThatCorruptsOneDisk(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	for _, folder := range []string{logFolder, archiveFolder} {
		r := newRig(t, 3)
		cut := r.oneSupply()
		r.start(0, 1, 2)
		r.haveAll(0, 1, 2) // one that has yet to join would be a second bad disk
		r.submit(1, 500)
		bad := r.leader()
		cut(vfs.CrashCloneCfg{})
		files, dir := r.configs[bad].FS, filepath.Join(r.configs[bad].Dir, folder)
		names, _ := files.List(dir)
		for _, name := range names {
			if strings.HasPrefix(name, "MANIFEST") {
				r.must(files.Remove(filepath.Join(dir, name)))
			}
		}
		r.start(0, 1, 2)
		r.says(bad, "disk has failed")
		r.submit((bad+1)%3, 10)
		r.haveAll((bad+1)%3, (bad+2)%3)
	}
}

func TestACorruptFileStopsOneNodeAndSaysWhy(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	r.start(0, 1, 2)
	r.submit(0, 500)
	r.haveAll(2)
	r.must(r.node(2).disk.db.Flush())
	r.stop(2)
	tables, _ := filepath.Glob(filepath.Join(r.configs[2].Dir, archiveFolder, "*.sst"))
	for _, name := range tables {
		b, err := os.ReadFile(name)
		r.must(err)
		b[100] ^= 1
		r.must(os.WriteFile(name, b, 0o600))
	}
	r.start(2)
	r.eventually(func(ctx context.Context) error {
		for _, id := range r.acked {
			if body, err := r.node(2).Get(ctx, id); err == nil && string(body) != id {
				t.Fatalf("%s came back as %q", id, body)
			}
		}
		if r.node(2).ctx.Err() == nil {
			return errors.New("the damage went unnoticed")
		}
		return nil
	})
	r.says(2, "corrupt")
	r.submit(0, 10)

	r.stop(2)
	r.must(os.RemoveAll(r.configs[2].Dir))
	r.start(2)
	r.haveAll(0, 1, 2)
}

// Pebble takes a manifest's damaged end for a torn write, forgets the tables that it named, and replays the later writes over the hole.
func TestANodeThatHasLostSomeOfItsOlderWritesStops(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	for _, folder := range []string{logFolder, archiveFolder} {
		r := newRig(t, 1)
		r.start(0)
		r.submit(0, 50)
		r.stop(0)
		r.start(0) // which puts them in a table
		r.submit(0, 10)
		r.stop(0)
		names, _ := filepath.Glob(filepath.Join(r.configs[0].Dir, folder, "MANIFEST-*"))
		b, err := os.ReadFile(slices.Max(names))
		r.must(err)
		b[len(b)-10] ^= 1
		r.must(os.WriteFile(slices.Max(names), b, 0o600))
		r.start(0)
		if err := r.node(0).Status().Err; err == nil || !strings.Contains(err.Error(), "disk has failed") {
			t.Errorf("with %s damaged, it says: %v", folder, err)
		}
	}
}

// Pebble ends the process if it cannot close one write-ahead log or begin the next.
func TestADiskThatFailsBetweenTwoLogsStopsOnlyTheStore(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	for _, c := range []struct {
		op   errorfs.OpKind
		err  error
		says string
	}{
		{errorfs.OpCreate, syscall.EIO, "disk has failed"},
		{errorfs.OpFileSyncData, syscall.EIO, "disk has failed"},
		{errorfs.OpFileWrite, syscall.ENOSPC, "no space left"}, // and then it is stopped
	} {
		r := newRig(t, 1)
		var ill atomic.Bool
		r.configs[0].FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if ill.Load() && op.Kind == c.op && strings.HasSuffix(op.Path, ".log") && filepath.Base(filepath.Dir(op.Path)) == archiveFolder {
				return c.err
			}
			return nil
		}))
		r.start(0)
		r.submit(0, 10)
		ill.Store(true)
		r.eventually(func(ctx context.Context) error {
			var filling sync.WaitGroup
			for n := range 20 { // more than a young archive keeps in memory
				report := submission(fmt.Sprint("large/", n))
				report.Body = make([]byte, 50_000)
				filling.Go(func() { r.node(0).Submit(ctx, report) })
			}
			if filling.Wait(); r.node(0).IsOpen() {
				return errors.New("the store is still open")
			}
			return nil
		})
		r.says(0, c.says)
		r.stop(0)
		ill.Store(false)
		r.start(0)
		r.haveAll(0)
	}
}
