package sweep

import (
	"slices"
	"testing"

	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/sim"
)

// In this call every coordinator restarts, and then numbers notes lower than the
// parties have seen. Two pairs have no path at the end, and must settle by notes.
func TestLedgersSettleThroughRestartedCoordinators(t *testing.T) {
	const seed = 8800182
	job := Job{Scenario: invent.Chaos(seed), Options: sim.Options{Seed: seed}}
	for r := range Run(t.Context(), slices.Values([]Job{job}), 1) {
		if err := r.Err(); err != nil {
			t.Error(err)
		}
	}
}
