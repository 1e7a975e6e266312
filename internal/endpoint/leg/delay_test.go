package leg

import (
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"testing"
)

// The first packet's time is 0.3 s too early, so every later one seems to have queued, and the leg to carry only what it is given.
func TestAFloorThatIsTooLowDoesNotLast(t *testing.T) {
	const length, rate, sound, every = 0.03, 300_000 / 8, 145, 0.02
	thin := forecast.Guess().Within(50_000 / 8)
	e := standard.newEstimator(thin)
	e.Observe(forecast.Sample{Arrived: length - 0.3, Bytes: sound})
	for at := every; at < 4*floorSpan; at += every {
		e.Observe(forecast.Sample{Entered: at, Arrived: at + length + float64(sound)/rate, Bytes: sound})
	}
	if base, _ := e.Base(); base < 0 {
		t.Errorf("a leg of %v s is taken for one of %.3f, with %.0f kbit/s", length, base, e.Model().Level/125)
	}
}
