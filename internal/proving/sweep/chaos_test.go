package sweep

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/sim"
)

// TestRandomCallsBreakNoPromise draws scenarios and faults from the whole format, and holds them to the strict rule with no excuse.
// Among thousands of such calls some still fail: see journal/bugs/late-failovers.md.
func TestRandomCallsBreakNoPromise(t *testing.T) {
	need.Time(t)
	for seed := uint64(1); seed <= 100; seed++ {
		if !slices.Contains(stillLate, seed) {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				t.Parallel()
				breaksNoPromise(t, Job{Scenario: invent.Chaos(seed), Options: sim.Options{Seed: seed}})
			})
		}
	}
	t.Run("still late", func(t *testing.T) {
		t.Parallel()
		need.Fix(t, "T3")
		for _, seed := range stillLate {
			breaksNoPromise(t, Job{Scenario: invent.Chaos(seed), Options: sim.Options{Seed: seed}})
		}
	})
}

// stillLate are the seeds of that test whose failover is late, as chance now falls or under some placebo.
var stillLate = []uint64{2, 5, 14, 19, 33, 46, 59, 75, 76, 90, 92, 96, 98}

// The mark must hide nothing else. These calls are still held to the lenient rule, by which a slow
// failover passes only if a control shows the stream stalling there with no fault.
func TestRandomCallsThatAreStillLateBreakNothingElse(t *testing.T) {
	need.Time(t)
	for _, seed := range stillLate {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			t.Run("lenient", func(t *testing.T) {
				if seed == 2 { // about one draw in three fails
					need.FixOrLuck(t, "T3")
				}
				breaksNoPromise(t, leniently(seed, 0))
			})
			for _, f := range (Job{Scenario: invent.Chaos(seed), Options: sim.Options{Seed: seed}}).Run().Broken {
				if f.Stall == nil {
					t.Errorf("%s: %s", f.Name, f.What)
				}
			}
		})
	}
}

// This call has a party on TCP, and fails the lenient rule too, in a draw or two of a hundred.
func TestTheLatestRandomCallKeepsTheLenientRule(t *testing.T) {
	need.Time(t)
	need.FixOrLuck(t, "T3")
	for placebo := uint64(0); placebo < 64 && !t.Failed(); placebo++ {
		breaksNoPromise(t, leniently(33, placebo))
	}
}

func leniently(seed, placebo uint64) Job {
	return Job{Scenario: invent.Chaos(seed), Options: sim.Options{Seed: seed, Placebo: placebo}, Rule: check.Lenient, Control: true}
}

func breaksNoPromise(t *testing.T, job Job) {
	for r := range Run(t.Context(), slices.Values([]Job{job}), 1) {
		if err := r.Err(); err != nil && !r.Hopeless {
			file := filepath.Join(t.ArtifactDir(), r.Scenario.Name+".yaml")
			t.Errorf("%s: %v (saving it: %v)", file, err, r.Scenario.Save(file))
		}
	}
}
