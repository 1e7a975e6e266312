package admission_test

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/harborline/internal/coordinator/admission"
)

// step is how long each round takes, so that a queue of one turn passes a hundred a second.
const step = 10 * time.Millisecond

// A rig is a queue of one turn, in virtual time.
type rig struct {
	*admission.Queue
	asking sync.WaitGroup

	mu      sync.Mutex
	passed  []string
	refused map[string]time.Duration
}

func inRig(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{refused: map[string]time.Duration{}}
		r.Queue = admission.New(admission.Config{Turns: 1, Round: func(admission.Rank, bool) { time.Sleep(step) }})
		defer r.asking.Wait()
		test(r)
	})
}

func host(n int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)})
}

// ask returns once the request is in its line.
func (r *rig) ask(ctx context.Context, name string, q admission.Request) {
	r.asking.Go(func() {
		err := r.Pass(ctx, q)
		r.mu.Lock()
		defer r.mu.Unlock()
		if refusal, ok := err.(admission.Refusal); ok {
			r.refused[name] = refusal.ComeBack
		} else if err == nil {
			r.passed = append(r.passed, name)
		}
	})
	synctest.Wait()
}

func (r *rig) order() string {
	r.asking.Wait()
	return strings.Join(r.passed, " ")
}

var background = context.Background()

func TestTheRanksAreServedInOrder(t *testing.T) {
	inRig(t, func(r *rig) {
		for range 2 { // which take both the turn and the one that is kept for the urgent
			r.ask(background, "first", admission.Request{Rank: admission.Urgent})
			time.Sleep(step / 4)
		}
		for rank := admission.Ranks - 1; rank >= 0; rank-- {
			r.ask(background, rank.String(), admission.Request{Rank: rank})
		}
		if got := r.order(); got != "first first urgent under_way returning report filing unsorted newcomer listing" {
			t.Error(got)
		}
	})
}

func TestThoseWhoHaveWaitedLongestGoFirstAndAreTurnedAwayLast(t *testing.T) {
	inRig(t, func(r *rig) {
		for n := range 400 {
			waited := time.Duration(1+n*7%400) * time.Second
			r.ask(background, fmt.Sprintf("%03.0f", waited.Seconds()), admission.Request{Rank: admission.Newcomer, From: host(n), Waited: waited})
			if n == 0 {
				time.Sleep(step / 2) // so that no turn comes just as their patience ends
			}
		}
		r.order()
		passed := r.passed[1:] // the first found nobody there
		if slices.Reverse(passed); !slices.IsSorted(passed) || len(passed) < 100 || len(r.refused) < 100 {
			t.Errorf("%d were refused, and these passed, last first: %v", len(r.refused), passed)
		}
		for name := range r.refused {
			if name > passed[0] {
				t.Errorf("one that had waited %s s was refused, and one that had waited %s s was not", name, passed[0])
			}
		}
	})
}

func TestOneAddressShutsOutNoOtherWhateverItClaims(t *testing.T) {
	for rank := range admission.Ranks {
		inRig(t, func(r *rig) {
			for n := range 1000 {
				if r.ask(background, "flood", admission.Request{Rank: rank, From: host(1), Waited: time.Hour}); n%100 == 99 {
					r.ask(background, fmt.Sprint("honest", n), admission.Request{Rank: admission.Newcomer, From: host(n), Waited: time.Millisecond})
				}
				time.Sleep(step / 3)
			}
			if n := strings.Count(r.order(), "honest"); n != 10 {
				t.Errorf("beside a flood of the rank %v, %d of 10 passed", rank, n)
			}
		})
	}
}

func TestALineThatStandsIsShortAndItsRefusalsComeAtOnce(t *testing.T) {
	inRig(t, func(r *rig) {
		for n := range 2000 { // five times what can pass
			r.ask(background, fmt.Sprint(n), admission.Request{Rank: admission.Newcomer, From: host(n), Waited: time.Millisecond})
			if waiting := r.Status(admission.Newcomer).Waiting; waiting > 256 || n > 1000 && waiting > 55 {
				t.Fatalf("after %d, %d wait", n, waiting)
			}
			time.Sleep(step / 5)
		}
		if s := r.Status(admission.Newcomer); s.Refusing < 3*time.Second || !r.Busy() {
			t.Errorf("it does not show: %+v", s)
		}
	})
}

func TestAClientThatHasGoneTakesNoTurn(t *testing.T) {
	inRig(t, func(r *rig) {
		ctx, leave := context.WithCancel(background)
		began, q := time.Now(), admission.Request{Rank: admission.Newcomer}
		r.ask(background, "first", q)
		for range 50 {
			r.ask(ctx, "gone", q)
		}
		r.ask(background, "last", q)
		if leave(); r.order() != "first last" || time.Since(began) != 2*step || len(r.refused) > 0 {
			t.Errorf("%v passed in %v, and %v were refused", r.passed, time.Since(began), r.refused)
		}
	})
}

// A hundred can pass each second. With a backoff of their own, the last would sleep on beside idle turns.
func TestAHerdThatComesBackWhenItIsToldToWastesFewTriesAndNoTurns(t *testing.T) {
	inRig(t, func(r *rig) {
		const herd = 3000
		var tries atomic.Int64
		began := time.Now()
		for n := range herd {
			r.asking.Go(func() {
				for {
					tries.Add(1)
					err := r.Pass(background, admission.Request{Rank: admission.Newcomer, From: host(n), Waited: time.Since(began) + 1})
					if err == nil {
						return
					}
					time.Sleep(err.(admission.Refusal).ComeBack)
				}
			})
		}
		if r.asking.Wait(); time.Since(began) > herd*step*5/4 || tries.Load() > 4*herd {
			t.Errorf("they took %v, where the least is %v, and %d tries", time.Since(began), herd*step, tries.Load())
		}
	})
}
