package promises

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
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

// Its beats go missing again and again, and it never has media to send.
func TestAListenersLossyUplinkMovesNoCall(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := nearAndFar(t, "{name: lte, up: {delay: 20ms, loss_pct: 40}, down: {delay: 20ms}}", fibre)
	s.Duration, s.Parties[0].Send, s.Core = 40*second, false, s.Core[:1]
	s.Parties[1].Media.VoiceOnly = scenario.Windows{{0, s.Duration}}
	moved := 0.0
	for seed := range uint64(12) {
		heard := wholeCall(t, s, seed+1).Heard("clinic", "tech").Between(6*second, s.Duration).Frames
		if slices.ContainsFunc(heard, func(f simtest.Frame) bool { return f.Path != heard[0].Path }) {
			moved++
		}
	}
	atMost(t, "the number of calls that changed relay, of 12,", moved, 3)
}

func TestAOneWayCallLeavesARelayThatPassesOnlySmallPackets(t *testing.T) {
	need.Time(t)
	need.Fix(t, "WF2")
	s := nearAndFar(t, fibre, fibre)
	s.Parties[0].Send = false
	s.Parties[1].Media.VoiceOnly = scenario.Windows{{0, s.Duration}}
	for seed := range uint64(8) {
		call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1, Drops: func(now time.Duration, from, to string, bytes int) bool {
			return now > 5*second && bytes > 130 && (from == "near" || to == "near")
		}})
		call.Run(16 * second)
		atMost(t, fmt.Sprint("seed ", seed+1, ": the longest gap, in seconds,"), call.Heard("clinic", "tech").Between(4*second, 15*second).LongestGap().Seconds(), 3)
	}
}
