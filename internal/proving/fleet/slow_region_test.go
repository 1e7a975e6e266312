package fleet

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/rare"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

func TestEveryCallOfABusyRegionThatTurnsSlowResumesInTime(t *testing.T) {
	rare.Bug(t, "T3r", 50, func(t *testing.T, seed uint64) rare.Reading {
		s := only(small(t), scenario.Event{At: second, Do: scenario.Degrade, Target: "region:boston", Delay: 600 * time.Millisecond}, 6*second)
		s.Seed = seed
		run, _, err := Run(t.Context(), s, Options{Scale: 1, NoStalls: true})
		if err != nil {
			t.Fatal(err)
		}
		slowest := 0.0
		for _, c := range record.All[record.Call](run[record.CallsFile]) {
			slowest = max(slowest, float64(c.FailoverMs))
		}
		return rare.AtMost("the slowest failover in ms", slowest, 1500)
	})
}
