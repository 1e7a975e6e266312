package endpoint_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// The commit waits for an election here, as it would for an ocean.
func TestAPartyAsksForASeatInTheInstantThatItHasItsPlace(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		for i := range w.registrars {
			w.reboot(i)
		}
		var probed, joined time.Duration
		w.tap = func(_ *device, d wire.Datagram) {
			if kind := wire.Type(d.Data[0]); kind == wire.TypeProbe && probed == 0 {
				probed = w.Now()
			} else if kind == wire.TypeJoin && joined == 0 {
				joined = w.Now()
			}
		}
		if w.gather("a"); joined == 0 || joined > probed+time.Millisecond {
			w.t.Errorf("it had its ticket at %v, and asked for a seat at %v", probed, joined)
		}
	})
}

// Whichever coordinator the others greet, it is cut off just too late to know that it is.
func TestARemovalIsHeardOfThoughAPartysCoordinatorHasJustBeenCutOff(t *testing.T) {
	for cut := range 3 {
		eachSeed(t, 10, func(w *world) {
			w.standby = w.newRelay("b", spareAddr)
			in := w.gather(three...)
			w.run(5 * time.Second)
			if w.registrars[cut].isolated = true; !w.group.Serves(member{w, (cut + 1) % 3}) {
				w.run(recovers) // it led
			}
			removed := w.Now()
			w.remove("b")
			w.run(4 * time.Second)
			for _, d := range []*device{in[0], in[2]} {
				if heard := d.heard[in[1].label]; heard[len(heard)-1] > removed+2*time.Second {
					w.t.Errorf("%s heard it %v later", d.label, heard[len(heard)-1]-removed)
				}
			}
		})
	}
}

// Only a leader can say that it will not have its name back.
func TestASleeperIsToldOfItsSuccessorSoonAfterThereIsALeader(t *testing.T) {
	need.Time(t)
	eachSeed(t, 60, func(w *world) {
		w.standby = w.newRelay("b", spareAddr)
		a := w.gather(two...)[0]
		a.off = true
		w.run(7 * time.Second)
		w.dial("a", "another")
		w.run(20 * time.Second)
		for i, n := range w.registrars {
			n.down = true
			w.After(time.Duration(w.rand.IntN(4000))*time.Millisecond, func() { w.reboot(i) })
		}
		for a.off = false; !w.group.Serves(member{w, 0}) && !w.group.Serves(member{w, 1}); {
			w.run(tick)
		}
		led := w.Now()
		for a.Err() == nil && w.Now() < led+10*time.Second {
			w.run(tick)
		}
		if w.t.Log("after", w.Now()-led); a.Err() != endpoint.ErrReplaced || w.Now() > led+3*time.Second {
			w.t.Errorf("it was told %v", a.Err())
		}
	})
}
