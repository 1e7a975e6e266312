package reports

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/nodetest"
)

// elections is long enough for several.
const elections = 6 * consensus.ElectionTimeout

// staysShut requires that nobody leads, and that every running node says what may be lost.
func (r *rig) staysShut() {
	r.t.Helper()
	time.Sleep(elections)
	for i := range r.stores {
		if s := r.node(i); s != nil && s.Status().Leader {
			r.t.Fatalf("node %d leads", i)
		} else if s != nil {
			r.says(i, "may be lost")
		}
	}
}

func TestTwoWipedDisksKeepTheStoreShutUntilAnOperatorDecides(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t)
	kept := r.acked
	r.stop(2)
	r.submit(0, 20)
	r.wipe(0, 1)
	r.start(0, 1, 2)
	r.staysShut()

	r.stop(0, 2)
	for _, why := range []string{"coordinator 2 had more", "holds no reports"} {
		if _, err := AcceptLoss(r.configs[0].Dir, 3); !strings.Contains(fmt.Sprint(err), why) {
			t.Fatalf("accepting the loss at an empty node gives %v", err)
		}
		os.Remove(filepath.Join(r.configs[0].Dir, fullerFile))
	}
	_, err := AcceptLoss(r.configs[2].Dir, 3)
	r.must(err)
	r.start(0, 2)
	r.acked = kept
	r.submit(0, 30)
	r.haveAll(0, 1, 2)
}

// Node 0 is empty and node 1 is old. Node 2 has every report, in its state or its log, and the other of those has gone back further than node 1.
func TestALossNamesTheFolderThatKeepsTheMostAndRefusesTheRest(t *testing.T) {
	need.TimeOrCI(t)
	for _, part := range []string{archiveFolder, logFolder} {
		t.Run(part, func(t *testing.T) {
			r := running(t)
			r.haveAll(2)
			r.stop(2)
			dir := filepath.Join(r.configs[2].Dir, part)
			putPartBack := nodetest.Image(t, dir)
			r.start(2)
			r.submit(0, 10)
			r.haveAll(1, 2)
			rollBack := r.remember(1)
			r.submit(0, 20)
			r.haveAll(2)
			s := r.node(2)
			upTo := s.disk.archive.State().Applied
			r.eventually(func(ctx context.Context) error {
				if err := s.current(ctx); err != nil || s.disk.log.Dropped() < upTo {
					return fmt.Errorf("its mark has not moved: %v", err)
				}
				return nil
			})
			r.stop(0, 1, 2)
			r.wipe(0)
			rollBack()
			r.must(os.RemoveAll(dir))
			putPartBack()
			r.start(0, 1, 2)
			r.says(1, "stop coordinator 2")
			r.stop(0, 1, 2)
			if _, err := AcceptLoss(r.configs[1].Dir, 3); !strings.Contains(fmt.Sprint(err), "coordinator 2 had more") {
				t.Errorf("the old folder gives %v", err)
			}
			if kept, err := AcceptLoss(r.configs[2].Dir, 3); err != nil || kept.Reports != len(r.acked) {
				t.Errorf("the named one keeps %d of %d: %v", kept.Reports, len(r.acked), err)
			}
		})
	}
}

func TestTwoOldDisksKeepTheStoreShut(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t)
	rollBack0, rollBack1 := r.remember(0), r.remember(1)
	r.submit(0, 20)
	r.haveAll(2)
	time.Sleep(2 * watchEvery)
	r.submit(2, 1)
	r.stop(2)
	r.submit(0, 20)
	rollBack0()
	rollBack1()
	r.start(0, 1, 2)
	r.staysShut()
}

// Node 1 has heard how long the log was, and has none of it when the last copy goes.
func TestADiskLostWhileAnotherRefillsKeepsTheStoreShut(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t)
	r.stop(2)
	r.submit(0, 20)
	r.refused.Store("page")
	r.wipe(1)
	r.start(1, 2)
	r.eventually(func(context.Context) error {
		if r.node(1).node.Answer().Starting {
			return errors.New("node 1 is still at the gate")
		}
		return nil
	})
	r.stop(2)
	r.wipe(0)
	r.refused.Store("")
	r.start(0, 2)
	r.staysShut()
}

func TestARefillingNodeDoesNotVote(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t)
	leader := r.leader()
	wiped, sound := (leader+1)%3, (leader+2)%3
	r.refused.Store("page")
	r.wipe(wiped)
	r.start(wiped)
	time.Sleep(elections)
	if r.leader() == sound { // those two may hold an election at any time
		leader, sound = sound, leader
	}
	r.stop(leader)
	for end := time.Now().Add(elections); time.Now().Before(end); time.Sleep(consensus.PollEvery) {
		if r.node(sound).Status().Leader {
			t.Fatal("a leader was elected with the vote of a node that has no reports")
		}
	}
	r.refused.Store("")
	r.submit(sound, 10)
	r.haveAll(wiped, sound)
}

func TestANodeIsNotReadyWhileItsReportsGetNowhere(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t)
	follower := (r.leader() + 1) % 3
	r.refused.Store("propose")
	for _, id := range []string{"gets/nowhere", "gets/nowhere-either", "nor/this"} {
		if _, err := r.node(follower).Submit(t.Context(), submission(id)); err != nil {
			break
		} else if !r.node(follower).Status().Leader || id == "nor/this" {
			t.Fatal("a follower stored a report that no leader was told of")
		}
		follower = (follower + 1) % 3 // it has just been elected
	}
	if r.node(follower).Status().Err == nil {
		t.Error("it is ready, and has just failed to store a report")
	}
}

// mayBeGoneAfter accepts the loss at a stopped node, and returns the time that it names.
func (r *rig) mayBeGoneAfter(i int) time.Time {
	kept, err := AcceptLoss(r.configs[i].Dir, 3)
	r.must(err)
	return kept.Until
}

func TestAcceptingALossInMidRefillNamesNoTimeAfterWhatIsGone(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t)
	before := time.Now()
	r.submit(0, 20)
	r.haveAll(0)
	time.Sleep(5 * time.Millisecond)
	r.submit(0, 1)
	source := r.node(0).disk.archive
	page, err := source.Page(archive.Want{Count: 1})
	r.must(err)
	r.stop(0, 1, 2)
	r.wipe(1)
	d, err := openOffline(r.configs[1].Dir)
	r.must(err)
	r.must(errors.Join(d.archive.Absorb(page), d.CloseDBs()))
	if after := r.mayBeGoneAfter(1); after.After(before) {
		t.Errorf("it has one report, from before %v, and names %v", before, after)
	}
}

func TestAcceptingALossNamesNoTimeOfAnEntryThatWasNeverCommitted(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t)
	r.stop(0, 1, 2)
	woke := time.Now().Add(time.Minute)
	d, err := openOffline(r.configs[0].Dir)
	r.must(err)
	last := d.log.Standing().Last
	entry := &raft.Log{Index: last.Index + 1, Term: last.Term, Type: raft.LogCommand, Data: archive.Command{Now: woke.UnixMilli()}.Encode()}
	r.must(errors.Join(d.log.StoreLog(entry), d.CloseDBs()))
	if after := r.mayBeGoneAfter(0); after.After(time.Now()) {
		t.Errorf("it names %v", after)
	}
}
