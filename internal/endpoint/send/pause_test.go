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

func TestAStarvedCameraIsNotOffForTheRestOfAnOutage(t *testing.T) {
	const step = 100 * time.Millisecond
	for before := range 15 {
		for encoding := range 15 {
			var s Sender
			var now time.Duration
			wait := func(steps int) {
				for range steps {
					now += step
					s.Pauses(now)
				}
			}
			for _, steps := range [][2]int{{1, 0}, {before, encoding}, {1, 0}} {
				wait(steps[0])
				s.sources.ask(now, event.Camera, true)
				wait(steps[1])
				s.sources.tick(now, event.Camera, false)
			}
			if s.Pauses(now)[event.Camera].On {
				t.Fatalf("it stays off after waiting %d steps for orders, and %d more for the tick", before, encoding)
			}
		}
	}
}
