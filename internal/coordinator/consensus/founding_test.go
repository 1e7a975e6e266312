package consensus

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/nodetest"
	"github.com/harborline/harborline/internal/sys/wait"
)

// commitsSoon requires a commit before the long wait could have ended.
func (r *rig) commitsSoon(i int) {
	r.t.Helper()
	began := time.Now()
	if err := nodetest.Retry(r.t.Context(), FoundAfter, func(ctx context.Context) error { return r.offer(ctx, i) }); err != nil {
		r.t.Fatalf("a majority is up, with sound disks, and node %d says: %v", i, err)
	}
	r.t.Logf("committed after %v", time.Since(began).Round(time.Millisecond))
}

func TestAMajorityCommitsWhenOneNodeReturnsAsAnotherGoes(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t, 3)
	r.stop(2)
	r.awaitOut(0, 2)
	r.awaitOut(1, 2)
	r.propose(1, 10)
	r.stop(1)
	r.start(2)
	r.commitsSoon(2)
	r.start(1)
	r.haveAll(0, 1, 2)
	r.agree()
}

func TestThreeOfFiveCommitThoughAllHaveRestarted(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t, 5)
	r.stop(2, 3)
	r.propose(4, 10) // which of the three only node 4 has
	r.stop(0, 1, 4)
	r.start(2, 3, 4)
	r.commitsSoon(2)
	r.haveAll(2, 3, 4)
	r.start(0)
	r.haveAll(0)
	r.start(1)
	r.agree()
}

func TestMostDisksLostAreReplacedFromTheBest(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t, 5)
	before := r.state(0).Foundings
	r.wipe(0, 1, 2)
	r.stop(3)
	r.start(0, 1, 2)
	r.propose(0, 5)
	r.start(3)
	r.haveAll(r.all()...)
	if r.agree(); r.state(0).Foundings <= before {
		t.Error("the machine was not told")
	}
}

// Node 0 has applied what the others have forgotten, and was cut off while they went on.
func TestANodeGivesUpAHistoryThatTheOthersHaveLeft(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t, 3)
	rollBack, before := r.remember(1), r.state(0).Foundings
	kept := slices.Clone(r.acked)
	r.isolate(2)
	r.propose(0, 10)
	r.isolate(0)
	rollBack()
	r.start(1)
	r.acked = kept
	r.propose(2, 10)
	r.isolate()
	r.agree()
	if r.haveAll(0); r.state(0).Foundings <= before {
		t.Error("entries were lost, and the machine was not told")
	}
}

func TestAnotherClustersDiskChangesNothing(t *testing.T) {
	need.TimeOrCI(t)
	r, other := running(t, 3), newRig(t, 3)
	other.next.Store(1000)
	other.start(0, 1, 2)
	other.propose(0, 10)
	for other.node(2).Status().History <= r.node(0).Status().History {
		other.node(2).found(other.node(2).node.Load().Answers())
		other.haveAll(2)
	}
	other.stop(0, 1, 2)
	r.wipe(2)
	r.must(os.CopyFS(r.configs[2].Dir, os.DirFS(other.configs[2].Dir)))
	r.start(2)
	r.haveAll(2, 0, 1)
	if r.agree(); slices.Contains(r.state(2).Items, other.acked[0]) {
		t.Error("the other cluster's entries are here")
	}
}

func TestAGroupChangesItsSize(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t, 1)
	for _, size := range []int{3, 5, 3} {
		r.stop(r.all()...)
		next := newRig(t, size)
		for i := range min(size, len(r.configs)) {
			next.configs[i].Dir = r.configs[i].Dir
		}
		next.acked = r.acked
		next.next.Store(r.next.Load())
		r = next
		r.start(r.all()...)
		r.propose(size-1, 10)
		r.haveAll(r.all()...)
	}
}

// The founder goes before anyone has its snapshot, or before it has made one.
func TestAFoundingThatIsCutShortLosesNothing(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t, 3)
	ballot := r.node(0).Status().History + 1
	r.refuse(func(_, _ int, path string) bool { return path == "snapshot" })
	for _, err := range []error{r.node(0).take(step{Ballot: ballot}), r.node(1).take(step{Ballot: ballot}), r.node(0).take(step{Kind: foundStep, Ballot: ballot})} {
		r.must(err)
	}
	r.stop(0)
	r.isolate()
	r.propose(2, 10)
	r.start(0)
	r.haveAll(0, 1, 2)

	r.must(r.node(1).take(step{Ballot: r.node(1).Status().History + 1})) // and nobody else promises
	r.propose(1, 10)
	r.haveAll(0, 1, 2)
	r.agree()
}

// Nodes are killed and cut off while foundings are forced on them, two at a time. No disk is harmed.
func TestFoundingsOnSoundDisksLoseNothing(t *testing.T) {
	need.Time(t)
	r, random := running(t, 5), rand.New(rand.NewPCG(1, 2))
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()
	var work sync.WaitGroup
	for i := range 5 {
		work.Go(func() {
			for wait.For(ctx, 2*time.Millisecond) {
				r.offer(ctx, i)
			}
		})
	}
	everyone := []Answer{{ID: 0, Fit: true}, {ID: 1, Fit: true}, {ID: 2, Fit: true}, {ID: 3, Fit: true}, {ID: 4, Fit: true}}
	for wait.For(ctx, time.Duration(random.IntN(700))*time.Millisecond) {
		some := random.Perm(5)
		r.isolate(some[:random.IntN(3)]...)
		for _, i := range random.Perm(5)[:2] {
			g := r.node(i)
			work.Go(func() { g.found(append([]Answer{{Standing: g.node.Load().Answer().Standing}}, everyone...)) })
		}
		time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond)
		r.stop(some[4])
		r.start(some[4])
	}
	work.Wait()
	r.isolate()
	r.haveAll(r.all()...)
	r.agree()
	t.Logf("%d commits, through %d foundings", len(r.acked), r.state(0).Foundings)
}

func TestHowLongAMajorityWaitsBeforeItFounds(t *testing.T) {
	sound := func(id int, starting bool) Answer {
		s := raftlog.Standing{Cluster: 1<<32 | 7, Term: 3, Last: raftlog.Point{Term: 3, Index: 90}, Members: raftlog.Members{"0", "1", "2"}}
		return Answer{Standing: s, ID: id, Size: 3, Fit: true, Starting: starting, Applied: 90, Committed: 90}
	}
	empty := func(id int) Answer { return Answer{ID: id, Size: 3, Fit: true, Blank: true, Starting: true} }
	led := sound(1, false)
	led.Hears = true
	const never = -1
	for name, c := range map[string]struct {
		answers []Answer
		want    time.Duration
	}{
		"alone":                            {[]Answer{sound(0, true)}, never},
		"another has a leader":             {[]Answer{sound(0, true), led}, never},
		"an election can succeed":          {[]Answer{sound(0, false), sound(1, false)}, FoundAfter},
		"one cannot pass the gate":         {[]Answer{sound(0, false), sound(1, true)}, soonAfter},
		"the silent one may have the most": {[]Answer{sound(0, false), empty(1)}, soonAfter},
		"the silent one may have all":      {[]Answer{empty(0), empty(1)}, FoundAfter},
		"two are empty, and none silent":   {[]Answer{empty(0), empty(1), sound(2, false)}, 0},
	} {
		if limit, stuck := patienceOf(c.answers[0], c.answers); stuck != (c.want != never) || stuck && limit != c.want {
			t.Errorf("%s: it waits %v, if at all (%v)", name, limit, stuck)
		}
	}
}
