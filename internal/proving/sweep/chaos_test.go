package sweep

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// TestRandomCallsBreakNoPromise draws scenarios and faults from the whole format.
// A slow failover passes only if a control shows the stream stalling there with no fault.
// Among thousands of such calls some still fail: see journal/random-calls.md.
func TestRandomCallsBreakNoPromise(t *testing.T) {
	need.Time(t)
	for seed := uint64(1); seed <= 100; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			if slices.Contains(stillLate, seed) {
				need.Fix(t, "T3")
			}
			breaksNoPromise(t, Job{Scenario: invent.Chaos(seed), Options: sim.Options{Seed: seed}, Rule: simtest.RuleOwed(), Control: true})
		})
	}
}

// stillLate are the seeds of that test whose failover is late as chance now falls. See journal/bug-tests-pass-by-luck.md.
var stillLate = []uint64{2, 33, 59}

func breaksNoPromise(t *testing.T, job Job) {
	for r := range Run(t.Context(), slices.Values([]Job{job}), 1) {
		if err := r.Err(); err != nil && !r.Hopeless {
			file := filepath.Join(t.ArtifactDir(), r.Scenario.Name+".yaml")
			t.Errorf("%s: %v (saving it: %v)", file, err, r.Scenario.Save(file))
		}
	}
}
