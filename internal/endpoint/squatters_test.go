package endpoint_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// squatters have good tokens, and any two slots. Until told to stop, they ask for those at every relay.
func (w *world) squatters() (stop func()) {
	slots := w.rand.Perm(wire.MaxParties)
	x, y := w.intruder(w.token("x", time.Hour), wire.Slot(slots[0])), w.intruder(w.token("y", time.Hour), wire.Slot(slots[1]))
	stopped := false
	var again func()
	again = func() {
		if !stopped {
			w.join(x, wire.Join{})
			w.join(y, wire.Join{})
			w.After(20*time.Millisecond, again)
		}
	}
	again()
	return func() { stopped = true }
}

// One more joins, the relay dies, the squatters go away, and yet another joins if there is room.
func TestACallMeetsAndFailsOverThoughOthersHoldItsSlotsAtEveryRelay(t *testing.T) {
	need.Time(t)
	eachSeed(t, 24, func(w *world) {
		w.direct, w.standby = false, w.newRelay("b", spareAddr)
		stop := w.squatters()
		w.run(2 * time.Second)
		in := w.gather(four[:2+w.rand.IntN(2)]...)
		w.run(2 * time.Second)
		w.talk(w.Now()-time.Second, in...)
		if len(in) == 2 {
			since := w.Now()
			next := w.gather("c")[0]
			w.run(5 * time.Second)
			w.talk(since, in...)
			in = append(in, next)
			w.talk(w.Now()-time.Second, in...)
		}
		since := w.Now()
		w.killBusiest(in[0])
		w.run(4 * time.Second)
		for _, d := range in {
			for _, o := range in {
				if gap := d.gap(o, since); o != d && gap > 1500*time.Millisecond {
					w.t.Errorf("%s lost %s for %v", d.label, o.label, gap)
				}
			}
		}
		since = w.Now()
		stop()
		w.run(6 * time.Second)
		last := w.gather("d")[0]
		w.talk(since, in...)
		w.talk(w.Now()-time.Second, append(in, last)...)
	})
}
