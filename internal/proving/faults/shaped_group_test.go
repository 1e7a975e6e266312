package faults_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// Each direct path counts only its own bytes against the bucket that they share.
func TestDirectPathsShareALargeBucketWithoutStoppingAPicture(t *testing.T) {
	need.Time(t)
	t.Parallel()
	need.FixOrLuck(t, "F2s")
	for seed := uint64(0); seed < 12 && !t.Failed(); seed++ {
		s := simtest.Load(t, groupWithOneRelay(700+200*int(seed%4), 200*time.Millisecond))
		s.Duration = 30 * time.Second
		call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1, BucketBytes: 16_000})
		call.Run(s.Duration)
		allSeeEachOther(t, call, 5*time.Second, s.Duration-time.Second)
	}
}
