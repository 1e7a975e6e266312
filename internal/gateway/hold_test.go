package gateway

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline"
)

// An orderly call orders every frame, but for one when it is told to.
type orderly struct {
	Call
	skipOne atomic.Bool
}

func (c *orderly) Orders() []harborline.Order {
	if c.skipOne.Swap(false) {
		return nil
	}
	return []harborline.Order{{Kbps: 500}}
}

func (*orderly) WriteVideo(time.Time, ...harborline.Encoding) error { return nil }
func (*orderly) MaySend(string) bool                                { return true }
func (*orderly) WriteAudio(time.Time, []byte) error                 { return nil }

func TestOneSkippedFrameDoesNotHoldACameraThatHasRunAhead(t *testing.T) {
	t.Parallel()
	call, status := new(orderly), new(board)
	s := newStudio(call, status)
	// As many as a camera that is 0.1% fast gains in an hour, or as come at once after a stall of 3.6 s.
	for range 108 {
		s.film(time.Now(), picture{data: []byte{0}, key: true})
	}
	call.skipOne.Store(true)
	s.tick()
	go s.run(t.Context())
	// A client that follows the status encodes nothing from here on.
	began := time.Now()
	for now, changed := status.read(); now.Hold; now, changed = status.read() {
		select {
		case <-changed:
		case <-time.After(10 * time.Second):
			t.Fatal("the encoder is held for good")
		}
	}
	if held := time.Since(began); held > time.Second {
		t.Errorf("the plan skipped one frame, and the encoder was held for %v", held)
	}
}
