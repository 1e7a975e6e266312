package endpoint_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

// A page's date steps, it hangs up, and it sleeps. Its peer hears nothing from before the step until it wakes.
func TestAHangUpBetweenAStepInTheDateAndASleepIsOwedNothingLater(t *testing.T) {
	need.Time(t)
	need.Fix(t, "W2d")
	w := newWorld(t, 1)
	in := w.gather(two...)
	a, b := in[0], in[1]
	w.loss, b.cut = 1, [3]bool{true, true, true}
	a.ahead += 10 * time.Minute
	a.Leap(a.now())
	a.Hangup(a.now())
	owed := len(b.captured)
	w.run(500 * time.Millisecond)
	a.off = true
	w.run(4 * time.Second)
	w.loss, a.off = 0, false
	a.Leap(a.now())
	a.poll()
	w.run(3 * time.Second)
	b.Hangup(b.now())
	for _, l := range report.Reconcile("c", w.filed(25*time.Second, a, b)).Accounts {
		if l.Confirmed && l.From == "b" && l.Captured > owed+50 {
			t.Errorf("%d frames were owed: %+v", owed, l)
		}
	}
}
