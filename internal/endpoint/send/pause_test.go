package send

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
)

// A poll may come while a picture is being encoded, which is between the request for orders and the tick.
func TestACameraThatReturnsInAnOutageIsNotOffUntilThatEnds(t *testing.T) {
	const stops, returns, step = time.Second, 3 * time.Second, 50 * time.Millisecond
	var s Sender
	for now := step; now < 2*returns; now += step {
		filming, outage := now < stops || now >= returns, now >= stops
		if filming {
			s.sources.ask(now, event.Camera, outage)
		}
		got := s.Pauses(now)[event.Camera]
		if filming {
			s.sources.tick(now, event.Camera, !outage)
		}
		if now == returns-step && !got.On {
			t.Fatal("it never paused")
		}
		if now >= returns && got != (body.Pause{Since: returns}) {
			t.Fatalf("at %v its pause is %+v", now, got)
		}
	}
}
