package fleet

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/crowd"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

func TestThinCallsFailOverInTimeJustAfterTheirLinksHaveStalled(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := only(load(t, "swamp"), scenario.Event{At: 12 * second, Do: scenario.Cut, Target: "region:virginia"}, 5*second)
	s.Fleet.Calls = 120
	o := Options{Scale: 1, Thin: true, NoStalls: true}
	w := newWorld(s, o, crowd.Schedule(s, crowd.Draw{Ramp: ramp, Settle: settle}))
	for at := range 3 {
		w.runTo(t.Context(), start+time.Duration(4*at)*second)
		for _, c := range w.calls {
			if c != nil {
				c.Party(0).Stall(2 * second)
			}
		}
	}
	for _, c := range w.cues() {
		w.runTo(t.Context(), c.at)
		c.do()
	}
	w.runTo(t.Context(), start+s.Duration+second)
	hit := 0
	for _, call := range record.All[record.Call](w.finish()[record.CallsFile]) {
		if call.Hit {
			hit++
		}
		if call.FailoverMs > 1500 {
			t.Errorf("%s took %d ms to resume", call.Call, call.FailoverMs)
		}
	}
	if hit < 10 {
		t.Errorf("only %d calls were hit", hit)
	}
}
