package plan

import (
	"testing"

	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/frame"
)

func TestOnlyFreshNewsOfADipKeepsAPictureStopped(t *testing.T) {
	sent := func(age forecast.Seconds) float64 {
		r := by(direct(0, 70, 0))
		r.Skipped, r.Paths[0].Down.Age = StoppedAfter, age
		return planned(r).gets(0)
	}
	within(t, "kbit/s on fresh news", sent(0.1), 0, 0)
	within(t, "kbit/s on news of 2 s ago", sent(2), frame.MinKbps, frame.MinKbps)
}
