package route_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
)

// The world's tokens last an hour. The clock skips most of the call, which then goes on as before.
func TestACallFailsOverHoweverOldItIs(t *testing.T) {
	for _, age := range []time.Duration{24 * time.Hour, 25 * time.Hour} {
		t.Run(age.String(), func(t *testing.T) {
			settled(t, nil, func(w *world, phone, clinic *party) {
				w.now = start + age - 30*time.Second
				w.run(20 * time.Second)
				phone.gap, clinic.gap = [4]time.Duration{}, [4]time.Duration{}
				w.run(20 * time.Second)
				w.expectGaps(100 * ms)
				w.inUse().dead = true
				w.run(20 * time.Second)
				w.expectGaps(1500 * ms)
			})
		})
	}
}

// It outlasts many tickets, and the 12 days in which a request's counter is the time.
func TestACallFailsOverAfterTwoWeeks(t *testing.T) {
	need.Time(t)
	settled(t, nil, func(w *world, phone, clinic *party) {
		for range 17 {
			w.now += 20 * time.Hour
			w.run(5 * time.Second)
		}
		w.run(10 * time.Second)
		phone.gap, clinic.gap = [4]time.Duration{}, [4]time.Duration{}
		w.inUse().dead = true
		w.run(10 * time.Second)
		w.expectGaps(1500 * ms)
	})
}
