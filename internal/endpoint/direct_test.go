package endpoint_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
)

// Directly a packet takes 145 ms, and by the only relay twice that. Two parties go direct.
func TestAGroupGoesDirectWhenItsRelayIsTooFar(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 0)
	w.direct, w.lag = true, 130*time.Millisecond
	in := w.gather(four...)
	w.run(12 * time.Second)
	w.talk(w.Now()-time.Second, in...)
}
