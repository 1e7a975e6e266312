package reports

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/hashicorp/raft"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

func running(t *testing.T) *rig {
	t.Parallel()
	r := newRig(t, 3)
	r.start(0, 1, 2)
	r.submit(0, 50)
	r.haveAll(0, 1, 2)
	return r
}

func TestAClusterIsFormedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	for i := range r.configs {
		r.configs[i].Bootstrap = false
	}
	r.start(0, 1, 2)
	r.says(0, "--bootstrap")
	r.stop(1)
	r.configs[1].Bootstrap = true
	r.start(1)
	r.submit(0, 1)
}

func TestARestartedNodeWaitsForADeadPeerThatIsStillAMember(t *testing.T) {
	r := running(t)
	r.stop(1, 2)
	r.start(1)
	r.says(1, "waiting to hear from coordinator 2")
	r.start(2)
	r.submit(1, 10)
	r.haveAll(0, 1, 2)
}

func TestAnotherClustersDiskIsKeptOut(t *testing.T) {
	r, other := running(t), newRig(t, 3)
	other.start(0, 1, 2)
	other.haveAll(2)
	other.stop(0, 1, 2)
	r.stop(2)
	r.configs[2].Dir = other.configs[2].Dir
	r.start(2)
	r.says(2, "different clusters")
	r.submit(0, 10)
	r.haveAll(0, 1)
	r.stop(2)
}

// Node 0's log is the longest, so it sets the others' floor. Then it is wiped.
func TestAFloorThatNobodyCanReachIsLowered(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t)
	r.stop(0, 1, 2)
	r.start(0)
	r.says(0, "waiting")
	r.node(0).stop(consensus.ErrClosed) // it answers for its disk, and takes no part
	last := r.node(0).disk.log.Standing().Last
	for i := range uint64(50) {
		r.must(r.node(0).disk.log.StoreLog(&raft.Log{Index: last.Index + 1 + i, Term: last.Term, Type: raft.LogNoop}))
	}
	r.start(1, 2)
	r.says(1, "catching up")
	r.says(2, "catching up")
	r.stop(0)
	r.must(os.RemoveAll(r.configs[0].Dir))
	r.start(0)
	r.haveAll(0, 1, 2)
}

func TestANodeThatLostOnlyItsReportsOrOnlyItsLogHeals(t *testing.T) {
	r := running(t)
	for _, folder := range []string{archiveFolder, logFolder} {
		r.must(r.node(1).node.Snapshot())
		r.stop(1)
		r.must(os.RemoveAll(filepath.Join(r.configs[1].Dir, folder)))
		r.submit(0, 10)
		r.start(1)
		r.haveAll(1)
	}
}

func TestABackupRestoresIntoALargerCluster(t *testing.T) {
	need.TimeOrCI(t)
	old := running(t)
	var backup bytes.Buffer
	old.eventually(func(ctx context.Context) error { return old.node(1).Backup(ctx, &backup) })

	r := newRig(t, 5)
	if _, err := Restore(r.configs[0].Dir, 5, bytes.NewReader(backup.Bytes()[:backup.Len()-1])); err == nil {
		t.Error("restored a backup that was cut short")
	}
	if _, err := Open(r.configs[0]); err == nil {
		t.Error("started on half a backup")
	}
	r.must(os.RemoveAll(r.configs[0].Dir))
	_, err := Restore(r.configs[3].Dir, 5, &backup)
	r.must(err)
	r.acked = old.acked
	r.start(0, 1, 2, 3, 4)
	r.submit(4, 10)
	r.haveAll(0, 1, 2, 3, 4)
	if _, err := Restore(r.configs[3].Dir, 5, &backup); err == nil {
		t.Error("restored over a node's data")
	}
}

func TestReportsExpireEverywhereAndAreNotStoredAgain(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	r := newRig(t, 3)
	for i := range r.configs {
		r.configs[i].Retention = 2 * time.Second
	}
	r.start(0, 1, 2)
	var report archive.Submission
	submit := func(want archive.Verdict, fresh bool) {
		r.eventually(func(ctx context.Context) error {
			if fresh {
				report = submission(time.Now().Format("c/150405.000"))
			}
			if got, err := r.node(0).Submit(ctx, report); got != want {
				return errors.Join(err, errors.New("not the verdict that was wanted"))
			}
			return nil
		})
	}
	submit(archive.Stored, true)
	r.acked = []string{report.ID}
	for i := range 3 {
		r.eventually(func(context.Context) error {
			if r.missing(i) == 0 {
				return errors.New("it is still kept")
			}
			return nil
		})
	}
	submit(archive.TooOld, false)
}

// A worker that waited for ever would keep Close from returning.
func TestCommitsUnderWayEndWhenTheNodeStops(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.start(0)
	s := r.node(r.leader())
	var commits sync.WaitGroup
	for range 200 {
		commits.Go(func() {
			for s.ctx.Err() == nil {
				s.commit(archive.Command{Expire: true}, nil)
			}
		})
	}
	r.submit(0, 10)
	r.stop(0)
	ended := make(chan struct{})
	go func() { commits.Wait(); close(ended) }()
	select {
	case <-ended:
	case <-time.After(20 * time.Second):
		t.Error("a commit still waits, though its node has stopped")
	}
}
