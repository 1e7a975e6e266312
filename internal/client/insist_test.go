package client

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestFreshConnectionsAreTriedOnlyWhileNobodyAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		fifth error
		acked bool
	}{"the fifth gets through": {nil, true}, "the fifth is told to wait": {&Error{Status: 503}, false}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var in insistence
			var tries atomic.Int32
			in.run(ctx, new(opener), three, func(ctx context.Context, _ string) error {
				if tries.Add(1) == 5 {
					return c.fifth
				}
				<-ctx.Done()
				return ctx.Err()
			}, cancel)
			if tries.Load() != 5 || in.acked.Load() != c.acked {
				t.Errorf("%s: %d tries, acknowledged: %v", name, tries.Load(), in.acked.Load())
			}
		})
	}
}

func TestManyWaitingReportsOpenNoMoreConnectionsThanAFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 20
		ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
		defer cancel()
		var shared opener
		var tries atomic.Int32
		for range 1000 {
			go new(insistence).run(ctx, &shared, three, func(ctx context.Context, _ string) error {
				tries.Add(1)
				<-ctx.Done()
				return ctx.Err()
			}, cancel)
			time.Sleep(time.Millisecond)
		}
		<-ctx.Done()
		if n := tries.Load(); n < seconds/2 || n > 2*seconds {
			t.Errorf("%d fresh connections in %d s", n, seconds)
		}
	})
}
