package faults_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/rare"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// Each direct path counts only its own bytes against the bucket that they share.
func TestDirectPathsShareALargeBucketWithoutStoppingAPicture(t *testing.T) {
	rare.Bug(t, "F2s", 24, func(t *testing.T, seed uint64) rare.Reading {
		s := simtest.Load(t, groupWithOneRelay(700+200*int((seed-1)%4), 200*time.Millisecond))
		s.Duration = 30 * time.Second
		call := simtest.StartWith(t, s, sim.Options{Seed: seed, BucketBytes: 16_000})
		call.Run(s.Duration)
		var gap time.Duration
		for _, ends := range streamsOfThree {
			gap = max(gap, call.Played(ends[0], ends[1]).Between(5*time.Second, s.Duration-time.Second).LongestGap())
		}
		return rare.AtMost("the longest gap in seconds", gap.Seconds(), 1.5)
	})
}
