package endpoint_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/proving/need"
)

// One call through all that honest parties do, with a fresh token each time, and some trouble for the coordinators before each step.
func TestHonestComingsAndGoingsPutNobodyOutAndKeepNobodyOut(t *testing.T) {
	need.TimeOrCI(t)
	seeds := uint64(2)
	if long {
		seeds = 200
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.direct = seed%2 == 0
			trouble := func() {
				for _, n := range w.registrars {
					n.down = false
				}
				troubles[slices.Sorted(maps.Keys(troubles))[w.rand.IntN(len(troubles))]](w)
			}
			in := w.gather(three...)
			step := func(name string, wait time.Duration, stay []*device, do func()) {
				trouble()
				since, failed := w.Now(), t.Failed()
				do()
				w.run(wait + w.roll)
				w.talk(since, stay...)
				if w.talk(w.Now()-time.Second, in...); t.Failed() && !failed {
					t.Fatal("at:", name)
				}
			}
			step("late", 5*time.Second, in, func() { in = append(in, w.dial("d", "d's")) })
			var second, fifth *device
			step("second device and fifth party", 6*time.Second, in, func() { second, fifth = w.dial("a", "another"), w.dial("e", "e's") })
			// If the coordinators had forgotten the call, the two may have met each other for a moment.
			if second.Err() != endpoint.ErrInUse && second.Err() != endpoint.ErrReplaced || fifth.Err() != endpoint.ErrFull {
				t.Errorf("the second device got %v, and the fifth party %v", second.Err(), fifth.Err())
			}
			w.neverMet(second, in...)
			w.neverMet(fifth, in...)
			step("reload", 4*time.Second, in[1:], func() {
				in[0].off = true
				in[0] = w.dial("a", "a's")
			})
			step("crash, and another device", 9*time.Second, in[:3], func() {
				in[3].off = true
				in[3] = w.dial("d", "laptop")
			})
			step("the next visit", 4*time.Second, nil, func() {
				for _, d := range in {
					d.Hangup(w.now())
				}
				w.run(time.Duration(w.rand.IntN(3)) * time.Second)
				for slot := range in[:3] {
					in[slot] = w.dial(fmt.Sprint("next", slot), "theirs")
				}
				in = in[:3]
				w.run(5 * time.Second)
			})
		})
	}
}
