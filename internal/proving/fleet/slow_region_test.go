package fleet

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

func TestEveryCallOfABusyRegionThatTurnsSlowResumesInTime(t *testing.T) {
	need.Time(t)
	need.FixOrLuck(t, "T3r")
	s := only(small(t), scenario.Event{At: second, Do: scenario.Degrade, Target: "region:boston", Delay: 600 * time.Millisecond}, 6*second)
	for s.Seed = 1; s.Seed <= 3; s.Seed++ {
		run, _, err := Run(t.Context(), s, Options{Scale: 1, NoStalls: true})
		if err != nil {
			t.Fatal(err)
		}
		for _, c := range record.All[record.Call](run[record.CallsFile]) {
			if c.FailoverMs > 1500 {
				t.Fatalf("seed %d: %s was refused %d times, and took %d ms to resume", s.Seed, c.Call, c.Refusals, c.FailoverMs)
			}
		}
	}
}
