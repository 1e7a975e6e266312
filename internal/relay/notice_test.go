package relay

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

func TestASecondOfMediaWithNoSeatDrawsOnlyFiftyNotices(t *testing.T) {
	r := newRig(t, Config{Capacity: 1})
	a, b := r.caller(1, 0), r.caller(1, 1)
	for end := r.now + time.Second; r.now < end; r.now += time.Millisecond {
		r.deliver(a.peer, a.sealed(wire.Media, 100, 0))
		r.deliver(b.peer, b.sealed(wire.Media, 100, 0))
	}
	for _, c := range []*caller{a, b} {
		if n := len(c.take()); n < 45 || n > 50 {
			t.Errorf("lane %d got %d", c.lane, n)
		}
	}
}
