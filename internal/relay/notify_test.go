package relay

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// Each party that is told opens a connection to every coordinator, so a fleet that had stalled would swamp them as it woke.
func TestARelayThatStalledDoesNotSayThatItIsCutOff(t *testing.T) {
	for _, stall := range []time.Duration{900 * time.Millisecond, 3 * time.Second} {
		r := newRig(t, Config{Capacity: 1})
		c := r.seated(1, 0)
		cookie := c.ask(wire.Ping{}).(wire.Pong).Cookie
		told := func() bool {
			c.deliver(c.peer, c.request(wire.Probe{Cookie: cookie}))
			notice := meet.AppendNotice(nil, wire.Header{From: c.lane, Seat: c.seat}, meet.CutOff, nil)
			return slices.ContainsFunc(c.take(), func(p []byte) bool { return bytes.Equal(p, notice) })
		}
		r.Notify(r.now, nil, r.send)
		r.wait(300 * time.Millisecond)
		r.now += stall
		before := told()
		if r.Tick(r.now, r.send); before || told() {
			t.Errorf("it says so as it wakes from a stall of %v", stall)
		}
		if r.wait(1100 * time.Millisecond); !told() {
			t.Errorf("it does not say so a second after a stall of %v", stall)
		}
	}
}
