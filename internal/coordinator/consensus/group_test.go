package consensus

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mrand "math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/raft"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/nodetest"
	"github.com/harborline/harborline/internal/sys/durable"
)

func TestALoneNodeKeepsItsStateThroughARestart(t *testing.T) {
	r := running(t, 1)
	r.stop(0)
	r.start(0)
	r.haveAll(0)
	if n := r.state(0).Foundings; n != 1 {
		t.Errorf("%d foundings", n)
	}
}

func TestAnyNodeGetsTheLeadersResultAndThenSeesItsEntry(t *testing.T) {
	r := running(t, 3)
	for i := range 3 {
		item := fmt.Sprint("from ", i)
		r.eventually(func(ctx context.Context) error {
			result, index, err := r.node(i).Propose(ctx, []byte(item))
			if err = errors.Join(err, r.node(i).Await(ctx, index)); err != nil {
				return err
			}
			if place, _ := strconv.Atoi(string(result)); r.state(i).Items[place-1] != item {
				t.Errorf("node %d was told %q", i, result)
			}
			return nil
		})
	}
}

func TestAProposalForOneTermIsAppliedInNoOther(t *testing.T) {
	r := running(t, 3)
	var leader int
	var term uint64
	r.eventually(func(ctx context.Context) (err error) {
		leader, term = r.node(r.leader()).Leader()
		_, err = r.node(max(leader, 0)).ProposeInTerm(ctx, term, []byte("in time"))
		return err
	})
	// As if it had lost the lead and won it again, after it looked.
	if _, err := r.node(leader).replica.commit(batch{Term: term - 1, Proposals: pack([]byte("late"))}); err == nil {
		t.Error("a proposal of another term was taken")
	}
	r.agree()
	if items := strings.Join(r.state(0).Items, ","); !strings.Contains(items, "in time") || strings.Contains(items, "late") {
		t.Errorf("applied: %s", items)
	}
}

func TestAMinorityCommitsNothingAndSaysWhy(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t, 5)
	leader := r.leader()
	other := (leader + 1) % 5
	r.isolate(leader, other)
	if nodetest.Retry(t.Context(), FoundAfter+2*soonAfter, func(ctx context.Context) error { return r.offer(ctx, other) }) == nil {
		t.Fatal("two of five committed")
	}
	if err := r.node(other).CatchUp(t.Context()); !errors.Is(err, ErrNoLeader) {
		t.Errorf("a read says: %v", err)
	}
	r.propose((leader+2)%5, 5)
	r.isolate()
	r.haveAll(r.all()...)
}

func TestOneEmptyOrOldDiskIsRefilledWithoutAFounding(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t, 3)
	rollBack := r.remember(1)
	noise := make([]byte, 3*pieceBytes) // so that a snapshot has several pieces
	rand.Read(noise)
	r.eventually(func(ctx context.Context) error {
		_, _, err := r.node(0).Propose(ctx, fmt.Appendf(nil, "%x", noise))
		return err
	})
	before := r.state(0).Foundings
	for _, harm := range []func(){rollBack, func() { r.wipe(1) }, func() { r.stop(1); os.Remove(filepath.Join(r.configs[1].Dir, snapshotFile)) }, func() { r.stop(1); os.RemoveAll(filepath.Join(r.configs[1].Dir, LogFolder)) }} {
		r.propose(1, 10)
		r.haveAll(0, 2)
		r.eventually(func(context.Context) error {
			return errors.Join(r.node(0).node.Load().Snapshot(), r.node(2).node.Load().Snapshot())
		})
		harm()
		r.start(1)
		r.haveAll(1)
	}
	if r.agree(); r.state(1).Foundings != before {
		t.Error("a new history was founded")
	}
}

func TestANodeThatTheLogHasLeftBehindTakesASnapshot(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t, 3)
	leader := r.leader()
	behind := (leader + 1) % 3
	r.stop(behind)
	first := r.node(leader).Status().Applied
	r.eventually(func(context.Context) error {
		done := make(chan error)
		for range 500 {
			go func() {
				_, err := r.node(r.leader()).replica.commit(batch{Proposals: pack(bytes.Repeat([]byte("x"), 1000))})
				done <- err
			}()
		}
		for range 500 {
			<-done
		}
		if kept, _ := r.node(leader).disk.Log.FirstIndex(); kept <= first+10 {
			return errors.New("the log has not been cut")
		}
		return nil
	})
	r.propose(leader, 10)
	r.start(behind)
	r.haveAll(behind)
	r.agree()
}

func TestAPowerCutOnEveryNodeLosesNothing(t *testing.T) {
	t.Parallel()
	r, files := newRig(t, 3), vfs.NewCrashableMem()
	for round := range 3 {
		for i := range r.configs {
			r.configs[i].FS = files
		}
		r.start(0, 1, 2)
		r.haveAll(0, 1, 2)
		r.propose(round, 200)
		r.node(round).node.Load().Snapshot()
		r.propose(round, 200)
		files = files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (round % 2), RNG: mrand.New(mrand.NewPCG(1, 1))})
		r.stop(0, 1, 2)
	}
}

func TestADamagedSnapshotStopsOneNodeAndSaysWhy(t *testing.T) {
	r := running(t, 3)
	r.stop(2)
	name := filepath.Join(r.configs[2].Dir, snapshotFile)
	b, err := os.ReadFile(name)
	r.must(err)
	b[len(b)-6] ^= 1
	r.must(os.WriteFile(name, b, 0o600))
	r.start(2)
	if err := r.node(2).Err(); err == nil || !strings.Contains(err.Error(), "corrupt") {
		t.Errorf("it says: %v", err)
	}
	r.propose(0, 5)
}

func TestANewerFormatIsRefusedAndLeftAlone(t *testing.T) {
	r := running(t, 1)
	r.stop(0)
	name, newer := filepath.Join(r.configs[0].Dir, snapshotFile), durable.AppendLine(nil, []byte(`{"format":2}`))
	r.must(os.WriteFile(name, newer, 0o600))
	if _, err := OpenGroup(r.configs[0], new(list)); err == nil || !strings.Contains(err.Error(), "newer release") {
		t.Errorf("it says: %v", err)
	}
	if left, _ := os.ReadFile(name); !bytes.Equal(left, newer) {
		t.Error("the file was changed")
	}
}

// The leader offers the same snapshot until it is taken, and a link may deliver an offer late.
func TestASnapshotThatArrivesTwiceDoesNotUndoWhoIsAMember(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t, 3)
	r.stop(2)
	r.must(os.RemoveAll(filepath.Join(r.configs[2].Dir, LogFolder)))
	r.awaitOut(0, 2)
	r.awaitOut(1, 2)
	leader := r.node(r.leader()).node.Load()
	r.eventually(func(context.Context) error { return leader.Snapshot() })
	r.start(2)
	members := func() int {
		if back := r.node(2).node.Load().raft.Load(); back != nil {
			return len(back.GetConfiguration().Configuration().Servers)
		}
		return 0
	}
	r.eventually(func(context.Context) error {
		if members() < 3 || r.node(2).node.Load().Shut() != nil {
			return ErrBehind
		}
		return nil
	})
	mark, _, _ := r.node(2).disk.Log.Open("")
	if len(mark.Configuration.Servers) == 3 {
		t.Fatal("the snapshot that it took does not have it out")
	}
	id := []byte(strconv.Itoa(leader.config.ID))
	leader.transport.call("2", snapshotKind, &raft.InstallSnapshotRequest{
		RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: id, Addr: id}, SnapshotVersion: mark.Version,
		Term: leader.Answer().Term, LastLogIndex: mark.Index, LastLogTerm: mark.Term,
		Configuration: raft.EncodeConfiguration(mark.Configuration), ConfigurationIndex: mark.ConfigurationIndex,
	}, new(raft.InstallSnapshotResponse))
	if time.Sleep(3 * SnapshotEvery); members() < 3 {
		t.Errorf("node 2 takes itself to be out, and its disk says %v", r.node(2).disk.Log.Standing().Members)
	}
}

// On a busy machine a probe can end long after it was committed.
func TestALateProbeDoesNotMakeANodeReadyThatHasJustMissed(t *testing.T) {
	n := running(t, 1).node(0).node.Load()
	defer n.Pause()() // so that no later probe ends
	time.Sleep(2 * ProbeEvery)
	n.probe.Store(&probe{time.Now(), nil})
	if n.Missed(); n.Unready() == nil {
		t.Error("it is ready")
	}
}

// The leader goes when only the returning node has heard that it may vote again. Its log is then the longest.
func TestANodeThatWasJustLetBackCanBeElected(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t, 3)
	leader := r.leader()
	back, other := (leader+1)%3, (leader+2)%3
	name, lead := strconv.Itoa(back), r.node(leader).node.Load().raft.Load()
	lead.DemoteVoter(raft.ServerID(name), 0, Patience).Error()
	r.refuse(func(from, to int, path string) bool { return from == leader && to == other && path == "raft" })
	time.Sleep(5 * resendEvery) // for what was on its way
	lead.AddVoter(raft.ServerID(name), raft.ServerAddress(name), 0, Patience).Error()
	r.eventually(func(context.Context) error {
		if !r.node(back).node.Load().votes() {
			return ErrBehind
		}
		return nil
	})
	before := r.state(leader).Foundings
	r.stop(leader)
	if r.propose(other, 1); r.state(other).Foundings != before {
		t.Error("the two could not elect a leader")
	}
}
