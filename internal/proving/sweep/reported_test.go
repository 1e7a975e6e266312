package sweep

import (
	"fmt"
	"testing"

	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/sim"
)

func TestReportsScoreCallsAsTheRecordsDo(t *testing.T) {
	need.Time(t)
	for seed := uint64(1); seed <= 30; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			for _, f := range (Job{Scenario: invent.Population{}.Call(seed), Options: sim.Options{Seed: seed}}).Run().Misreported {
				t.Errorf("%s: %s", f.Name, f.What)
			}
		})
	}
}
