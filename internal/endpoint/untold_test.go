package endpoint_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
)

// Only a leader can say that a name is not to be had back. The coordinators are down as the sleeper wakes, so it has backed off by the time that there is one.
func TestASleeperIsToldThatItLostItsNameSoonAfterThereIsALeader(t *testing.T) {
	need.Time(t)
	eachSeed(t, 20, func(w *world) {
		sleeper := w.gather("a")[0]
		sleeper.off = true
		w.run(7 * time.Second)
		w.dial("a", "another")
		w.gather("b")
		w.run(2 * time.Second)
		for _, n := range w.desks {
			n.down = true
		}
		sleeper.off = false
		w.run(time.Duration(200+w.rand.IntN(8000)) * time.Millisecond)
		for k := range w.desks {
			w.reboot(k)
		}
		for !w.group.Serves(member{w, 0}) {
			w.run(tick)
		}
		led := w.Now()
		for sleeper.Err() == nil && w.Now() < led+10*time.Second {
			w.run(tick)
		}
		if after := w.Now() - led; after > 3*time.Second {
			w.t.Errorf("it was told %v after there was a leader", after)
		}
	})
}
