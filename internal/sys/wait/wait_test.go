package wait

import (
	"context"
	"testing"
	"testing/synctest"
)

// With a timer for each wait, this crashes the race detector: see journal/bugs/timers-that-are-due.md.
func TestAWaitForNoTimeOnlyAsksTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ended, end := context.WithCancel(context.Background())
		end()
		for range 32 {
			go func() {
				for range 1000 {
					if !For(context.Background(), 0) {
						t.Error("it was cut short")
					}
				}
				if For(ended, -1) {
					t.Error("it outlasted its context")
				}
			}()
		}
		synctest.Wait()
	})
}
