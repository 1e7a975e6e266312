package endpoint_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// The other party reaches a relay and every coordinator, which is all that the promise of 2 s asks.
func TestARemovalThatNoRelayPassesOnTakesTwoSeconds(t *testing.T) {
	w := newWorld(t, 1)
	w.direct, w.unsummoned = true, true
	in := w.gather(two...)
	w.run(2 * meet.MaxWait) // until no Hello is being held
	in[0].deaf = true
	w.remove("a")
	since := w.Now()
	w.run(4 * time.Second)
	w.shutOut(since, in[0], in[1])
}

func TestARemovalThatAStolenRelayWithholdsTakesTwoSeconds(t *testing.T) {
	need.Fix(t, "V1")
	w := newWorld(t, 1)
	w.direct, w.unsummoned, w.lying = true, true, true
	in := w.gather(two...)
	w.run(2 * meet.MaxWait)
	in[0].deaf = true
	w.remove("a")
	since := w.Now()
	w.run(4 * time.Second)
	w.shutOut(since, in[0], in[1])
}
