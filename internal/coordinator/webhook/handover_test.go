package webhook

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestANewDiskTakesUpTheJoinsThatWaitAtAnotherCoordinator(t *testing.T) {
	need.TimeOrCI(t)
	const joins = 10_000 // several files, which the first goes on moving
	r := newRig(t, func(backend.Event) bool { return true })
	first, stop := r.start()
	tell(first, "p", joins)
	r.config.Dir, r.config.Others = t.TempDir(), []Peer{func(_ context.Context, w Want) (Handover, error) { return first.HandOver(w), nil }}
	second, _ := r.start()
	r.until("the copy", second.Ready)
	tell(first, "only the first heard ", 1)
	r.until("the later one", func() bool {
		second.held.mu.Lock()
		defer second.held.mu.Unlock()
		return len(second.held.hashes) > joins
	})
	stop()
	r.locked(func() { r.refuse = nil })
	r.until("every join", func() bool { return len(r.got) == joins+1 && second.Waiting() == 0 })
	if n := second.Delivered.Load(); n != joins+1 {
		t.Errorf("it sent %d", n)
	}
}

func TestOnlyReportsThatWereDeliveredCountAsTold(t *testing.T) {
	need.TimeOrCI(t)
	const refused = 130
	r := newRig(t, func(e backend.Event) bool { return e.Data.Party == fmt.Sprint("reporter-", refused) })
	var untold atomic.Uint64
	r.reports, r.config.NoteUntold = 250, func(first archive.Position) {
		if untold.Store(uint64(first)); first > refused {
			r.locked(func() {
				if r.got[fmt.Sprint("reporter-", refused)] == 0 {
					t.Errorf("it vouches for all before %d", first)
				}
			})
		}
	}
	_, stop := r.start()
	r.until("all before the refused one", func() bool { return untold.Load() == refused })
	stop()

	// Its file is damaged, so it must be read from the store again.
	files, _ := filepath.Glob(filepath.Join(r.config.Dir, "*.json"))
	for _, name := range files {
		os.WriteFile(name, []byte("[{"), 0o600)
	}
	r.locked(func() { r.refuse = nil })
	r.start()
	r.until("all of them", func() bool { return untold.Load() == 251 })
}

// pair starts two coordinators. The first leaves its events to the second for an hour, so its receiver has failed none.
func (r *rig) pair() (first *Sender, stop func(), unplugged *atomic.Bool) {
	var senders [2]atomic.Pointer[Sender]
	unplugged = new(atomic.Bool)
	for i, delay := range []time.Duration{0, time.Hour} {
		r.config.Dir, r.config.Delay = r.TempDir(), delay
		r.config.Others = []Peer{func(_ context.Context, w Want) (Handover, error) {
			if other := senders[1-i].Load(); other != nil && !unplugged.Load() {
				return other.HandOver(w), nil
			}
			return Handover{}, os.ErrClosed
		}}
		first, stop = r.start()
		senders[i].Store(first)
	}
	r.until("the first copies", func() bool { return senders[0].Load().Ready() && first.Ready() })
	return first, stop, unplugged
}

// Its disk may be replaced next.
func TestACoordinatorThatStopsPassesOnTheJoinsThatOnlyItHeard(t *testing.T) {
	need.TimeOrCI(t)
	r := newRig(t, nil)
	first, stop, _ := r.pair()
	tell(first, "p", 100)
	stop()
	r.until("every join", func() bool { return len(r.got) == 100 })
}

// The clock is false, so that a busy machine takes nothing from the limit.
func TestAJoinThatOneCoordinatorHeardOutlastsTheSuddenLossOfItsDisk(t *testing.T) {
	r := newRig(t, nil)
	synctest.Test(t, func(t *testing.T) {
		r.T, r.direct = t, true
		first, _, unplugged := r.pair()
		tell(first, "p", 1)
		limit, cancel := context.WithTimeout(t.Context(), 4*copyEvery)
		defer cancel()
		first.AwaitSave(limit) // as its party's answer does
		unplugged.Store(true)
		<-limit.Done()
		r.locked(func() {
			if len(r.got) == 0 {
				t.Error("it was never sent")
			}
		})
	})
}

// Files are numbered from the date. This one's was ahead until it restarted, and another coordinator still has its place from then.
func TestJoinsAreCopiedAndPassedOnThoughTheDateHasGoneBack(t *testing.T) {
	r := newRig(t, nil)
	var given int
	r.config.Others = []Peer{func(_ context.Context, w Want) (Handover, error) { given += len(w.Given); return Handover{}, nil }}
	s, err := Open(r.config)
	if err != nil {
		t.Fatal(err)
	}
	tell(s, "p", 1)
	s.save()
	s.failing.Store(true)
	if h := s.HandOver(Want{After: fmt.Sprintf(nameFormat, time.Now().Add(time.Hour).UnixNano(), 0)}); len(h.Events) != 1 {
		t.Errorf("%d are copied", len(h.Events))
	}
	if s.part(); given != 1 {
		t.Errorf("%d are passed on", given)
	}
}

// Its party is answered all the same, since calls are set up without a majority, and then crashes.
func TestAJoinThatACoordinatorHeardAloneOutlastsTheLossOfItsDisk(t *testing.T) {
	need.TimeOrCI(t)
	need.Fix(t, "K10b")
	r := newRig(t, nil)
	first, _, unplugged := r.pair()
	unplugged.Store(true)
	tell(first, "p", 1)
	first.AwaitSave(t.Context())
	time.Sleep(4 * copyEvery)
	r.locked(func() {
		if len(r.got) == 0 {
			t.Error("it was never sent")
		}
	})
}
