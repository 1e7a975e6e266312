package promises

import (
	"testing"

	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// The frames behind such a key frame are late. To give them up would call for another as large.
func TestAPictureStartsOverTCPThoughItsKeyFramesTakeSeconds(t *testing.T) {
	t.Parallel()
	for _, bytes := range []int{100_000, 700_000, 1_000_000} {
		s := nearAndFar(t, fibre, fibre)
		tech := &s.Parties[0]
		tech.Encoder.KeyFramesOnly, tech.Networks[0].Up.UDP, tech.Networks[0].Down.UDP = true, "blocked", "blocked"
		s.Duration = 40 * second
		call := simtest.StartWith(t, s, sim.Options{Seed: 1, KeyBytes: bytes})
		call.Run(s.Duration)
		atLeast(t, "the pictures played in a second", call.Played("tech", "clinic").Between(25*second, 39*second).PerSecond(), 25)
	}
}
