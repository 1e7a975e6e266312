package endpoint_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
)

// The five seconds are counted from when somebody asks for the name, and not from when its holder fell silent.
func TestANameThatHasLongBeenSilentIsFreeAtOnce(t *testing.T) {
	need.Time(t)
	need.Fix(t, "Z1")
	w := newWorld(t, 1)
	for _, d := range w.gather("a", "y") {
		d.off = true
	}
	w.run(7 * time.Second)
	a, b := w.dial("a", "a's other"), w.dial("b", "b's")
	if w.run(5 * time.Second); len(a.heard[b.label]) == 0 {
		t.Error("they have not met in 5 s, though the name had been silent for 7 s when they dialled")
	}
}

// While y sleeps, another device takes the name of its peer. y's ledger of that device begins only when they meet.
func TestASleeperGivesAVerdictOnEachFrameOfANameThatRejoinedMeanwhile(t *testing.T) {
	need.Time(t)
	need.Fix(t, "Z2")
	w := newWorld(t, 1)
	in := w.gather("a", "y")
	in[0].off, in[1].off = true, true
	w.run(7 * time.Second)
	a, b, y := w.dial("a", "a's other"), w.dial("b", "b's"), in[1]
	w.run(8 * time.Second)
	w.talk(w.Now()-time.Second, a, b)
	owed := len(a.captured)
	w.run(4 * time.Second)
	y.off = false
	w.run(9 * time.Second)
	w.talk(w.Now()-time.Second, a, b, y)
	for _, d := range []*device{a, b, y} {
		d.Hangup(w.now())
	}
	for _, l := range w.filed(25*time.Second, y)[0].Ledgers {
		if l.From == "a" && int(l.First) > owed {
			t.Errorf("both were in the call from frame %d, and y has %+v", owed, l)
		}
	}
}

func TestLedgersSettleThoughOneEndSleepsThroughTheOthersHangUp(t *testing.T) {
	need.Time(t)
	need.Fix(t, "Z3")
	w := newWorld(t, 1)
	in := w.gather(two...)
	in[1].off = true
	w.run(time.Second)
	in[0].Hangup(w.now())
	w.run(25 * time.Second)
	in[1].off = false
	w.run(5 * time.Second)
	in[1].Hangup(w.now())
	for _, r := range w.filed(25*time.Second, in...) {
		for _, l := range r.Ledgers {
			if !l.Confirmed {
				t.Errorf("both lived to hang up, and %s has %+v", r.Party, l)
			}
		}
	}
}
