package cell

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
)

func TestPartiesThatWaitForTheLockAreBoundedAndShow(t *testing.T) {
	c := newCell(t)
	var waiting sync.WaitGroup
	var done int
	c.mu.Lock()
	for range mostErrands + 1 {
		waiting.Go(func() { c.forParty(func() { done++ }) })
	}
	for c.Backlog().Waiting < mostErrands {
		time.Sleep(time.Millisecond)
	}
	if _, err := c.Greet(t.Context(), Greeting{}, nil); err != ErrBusy || c.Backlog().Oldest <= 0 {
		t.Errorf("one more got %v, with the backlog %+v", err, c.Backlog())
	}
	c.mu.Unlock()
	if waiting.Wait(); done != mostErrands+1 {
		t.Errorf("%d were done", done)
	}
}

func TestAnErrandThatPanicsEndsOnlyItsOwnRequest(t *testing.T) {
	c := newCell(t)
	var asking sync.WaitGroup
	var panics atomic.Int32
	for n := range 1000 {
		asking.Go(func() {
			defer func() {
				if recover() != nil {
					panics.Add(1)
				}
			}()
			c.forParty(func() {
				if runtime.Gosched(); n%2 == 0 {
					panic("a bug")
				}
			})
		})
	}
	if asking.Wait(); panics.Load() != 500 {
		t.Errorf("%d panicked", panics.Load())
	}
}

func TestANewcomerThatHasGoneIsNotGivenAPlace(t *testing.T) {
	c, now := newCell(t), time.Duration(time.Now().UnixNano())
	gone, leave := context.WithCancel(t.Context())
	leave()
	c.enter(gone, Greeting{Who: registrar.Caller{Call: "c1", Party: "tech", Issued: now, Expires: now + time.Hour}})
	if c.registrar.Calls() != 0 {
		t.Error("the registrar has heard of it")
	}
}

func BenchmarkErrands(b *testing.B) {
	c := newCell(b)
	b.SetParallelism(256)
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			c.Trial("c1", time.Hour)
		}
	})
}
