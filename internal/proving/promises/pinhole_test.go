package promises

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

func TestThePictureFailsOverFromARelayThatPassesOnlyTheSmallestPackets(t *testing.T) {
	need.Time(t)
	need.Fix(t, "U5")
	leavesAPinhole(t, 1.5)
}

func TestThePictureDoesNotStayOnARelayThatPassesOnlyBeats(t *testing.T) {
	need.Time(t)
	leavesAPinhole(t, 3)
}

func leavesAPinhole(t *testing.T, seconds float64) {
	for seed := range uint64(16) {
		call := simtest.StartWith(t, nearAndFar(t, mobile, fibre), sim.Options{Seed: seed + 1, Drops: func(now time.Duration, from, to string, bytes int) bool {
			return now > 5*second && bytes > 100+60*int(seed/4) && []bool{from == "near", to == "near", from == "near" && to == "clinic", to == "near" && from == "tech"}[seed%4]
		}})
		call.Run(16 * second)
		atMost(t, fmt.Sprint("seed ", seed+1, ": the longest gap, in seconds,"), call.Played("tech", "clinic").Between(4*second, 15*second).LongestGap().Seconds(), seconds)
	}
}
