package sweep

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/rare"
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
			if seed != 2 { // which has the next test
				breaksNoPromise(t, leniently(seed, 0))
			}
			for _, f := range (Job{Scenario: invent.Chaos(seed), Options: sim.Options{Seed: seed}}).Run().Broken {
				if f.Stall == nil {
					t.Errorf("%s: %s", f.Name, f.What)
				}
			}
		})
	}
}

func TestTheSecondRandomCallKeepsTheLenientRule(t *testing.T) {
	rare.Bug(t, "T3", 12, underPlacebos(2))
}

// This call has a party on TCP.
func TestTheLatestRandomCallKeepsTheLenientRule(t *testing.T) {
	rare.Bug(t, "T3", 16, underPlacebos(33))
}

func underPlacebos(call uint64) rare.Draw {
	return func(t *testing.T, seed uint64) rare.Reading {
		if err := breach(t, leniently(call, seed-1)); err != nil {
			return rare.Reading{Excess: 1, Says: err.Error()}
		}
		return rare.Reading{}
	}
}

func leniently(seed, placebo uint64) Job {
	return Job{Scenario: invent.Chaos(seed), Options: sim.Options{Seed: seed, Placebo: placebo}, Rule: check.Lenient, Control: true}
}

func breaksNoPromise(t *testing.T, job Job) {
	if err := breach(t, job); err != nil {
		t.Error(err)
	}
}

func breach(t *testing.T, job Job) error {
	for r := range Run(t.Context(), slices.Values([]Job{job}), 1) {
		if err := r.Err(); err != nil && !r.Hopeless {
			file := filepath.Join(t.ArtifactDir(), r.Scenario.Name+".yaml")
			return fmt.Errorf("%s: %w (saving it: %v)", file, err, r.Scenario.Save(file))
		}
	}
	return nil
}
