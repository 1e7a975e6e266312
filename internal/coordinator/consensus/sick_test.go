package consensus

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/harborline/internal/proving/need"
)

func TestASickFounderHoldsUpNoSoundMajority(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	for name, c := range map[string]struct {
		op  errorfs.OpKind
		err error // or it hangs
	}{
		"full":        {errorfs.OpFileWrite, syscall.ENOSPC},
		"syncs hang":  {errorfs.OpFileSync, nil},
		"reads hang":  {errorfs.OpFileReadAt, nil},
		"reads error": {errorfs.OpFileReadAt, syscall.EIO},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, cured := newRig(t, 3), make(chan struct{})
			var ill atomic.Bool
			cure := sync.OnceFunc(func() { ill.Store(false); close(cured) })
			defer cure()
			r.configs[0].FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if !ill.Load() || op.Kind != c.op || !strings.HasPrefix(filepath.Base(op.Path), snapshotFile) {
					return nil
				} else if c.err == nil {
					<-cured
				}
				return c.err
			}))
			r.start(r.all()...)
			r.propose(0, 20)
			r.haveAll(r.all()...)

			r.foundAtTheFirst(func() { ill.Store(true) })
			r.propose(1, 5)
			r.haveAll(1, 2)
			if cure(); c.err == syscall.EIO { // which is final
				r.stop(0)
				r.start(0)
			}
			r.haveAll(0)
			r.agree()
		})
	}
}

func TestAReplacementJoinsThoughSnapshotsAreDamaged(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t, 3)
	for id := range 2 {
		b, err := os.ReadFile(r.node(id).replica.path())
		r.must(err)
		b[len(b)-1] ^= 1
		r.must(os.WriteFile(r.node(id).replica.path(), b, 0o600))
	}
	r.wipe(2)
	r.start(2)
	r.haveAll(2)
}

func TestAReplacementAsksEachPeerForItsSnapshot(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t, 3)
	r.refuse(func(_, to int, path string) bool { return to == 0 && path == "snapshot" })
	r.wipe(2)
	r.start(2)
	r.haveAll(2)
}

func TestAMissedQuestionDoesNotBeginAFoundingsWaitAgain(t *testing.T) {
	now := time.Now()
	w := vacancy{looked: now}
	look := func(after time.Duration, stuck, mending bool) time.Duration {
		now = now.Add(after)
		return w.note(now, stuck, mending)
	}
	look(time.Second, true, false)
	look(time.Second, false, false)
	if got := look(time.Second, true, false); got != 2*time.Second {
		t.Errorf("after a missed question it has been stuck for %v", got)
	}
	if look(time.Second, false, true); look(time.Second, true, false) != time.Second {
		t.Error("a leader did not end the wait")
	}
	if look(time.Minute, false, false); look(time.Second, true, false) != time.Second {
		t.Error("a minute with no majority did not end the wait")
	}
}

// A hangingList writes a file of its own as it is founded.
type hangingList struct {
	*list
	cured chan struct{}
}

func (l hangingList) Found(time.Time, time.Duration, Dates) { <-l.cured }

func TestAFounderWhoseMachineHangsHoldsUpNoSoundMajority(t *testing.T) {
	need.Time(t)
	r, cured := running(t, 3), make(chan struct{})
	defer close(cured)
	founder := r.node(0).replica
	founder.mu.Lock()
	founder.machine = hangingList{founder.machine.(*list), cured}
	founder.mu.Unlock()
	r.foundAtTheFirst(func() {})
	r.propose(1, 5)
	r.haveAll(1, 2)
}

// foundAtTheFirst has all promise, and then has node 0 begin the history.
func (r *rig) foundAtTheFirst(between func()) {
	ballot := r.node(0).Status().History + 1
	r.refuse(func(int, int, string) bool { return true })
	for id := range 3 {
		r.must(r.node(id).take(step{Ballot: ballot}))
	}
	between()
	go r.node(0).take(step{Kind: foundStep, Ballot: ballot})
	r.isolate()
}
