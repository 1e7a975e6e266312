package endpoint_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// Read checks the deadline against the time that it is given. Each verdict that it writes after that takes about a microsecond.
func TestReadDoesNoLongWorkBetweenTheCheckAndTheHandOver(t *testing.T) {
	const muted = 10_000
	w := newWorld(t, 1)
	pair := w.gather("ann", "bob")
	ann, bob := pair[0], pair[1]
	w.run(time.Minute)
	for range muted {
		ann.WriteAudio(w.now(), w.now(), nil)
	}
	// The frame after the mute arrives, and is not due yet. Bob then reads by hand.
	for first := len(bob.ruled); len(bob.ruled) < first+muted && w.Now() < 2*time.Minute; {
		w.Set(&bob.alarm, w.Now()+time.Hour)
		bob.Poll(w.now()+tick, func(wire.Datagram) {})
		for ok := true; ok; {
			before := len(bob.ruled)
			if _, ok = bob.Read(w.now() + tick); len(bob.ruled)-before > 200 {
				t.Fatalf("one Read ruled on %d frames", len(bob.ruled)-before)
			}
		}
		w.run(time.Millisecond)
	}
	since := w.Now()
	w.run(time.Second)
	w.talk(since, ann, bob)
}
