package promises

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// thinningDirectPath is a call in which only the way between the two falls. Their own links and the relays stay wide.
func thinningDirectPath(t *testing.T) *scenario.Scenario {
	const link, falls = "{kbps: 3000, delay: 25ms, queue_bytes: 60000}", 8550 * time.Millisecond
	s := nearAndFar(t, "{name: lte, up: "+link+", down: "+link+"}", fibre)
	s.Duration, s.Core[0].Blocked, s.Core[0].Link.QueueBytes = 16*second, false, 30_000
	s.Core[0].Link.Trace = &scenario.Trace{Rows: []scenario.Row{
		{Conditions: scenario.Conditions{Kbps: 50000}},
		{At: falls, Conditions: scenario.Conditions{Kbps: 100}},
		{At: time.Hour},
	}}
	return s
}

func TestACallSoonLeavesADirectPathThatBecomesThin(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := thinningDirectPath(t)
	call := simtest.StartWith(t, s, sim.Options{Seed: 12, BucketBytes: 1600})
	call.Run(s.Duration)
	for _, way := range [][2]string{{"tech", "clinic"}, {"clinic", "tech"}} {
		atMost(t, "the longest gap, in seconds", call.Played(way[0], way[1]).Between(7*second, 15*second).LongestGap().Seconds(), 1)
	}
}

// The peer's media is jammed too, which is usually a reason to stay: the queue is then in an access link.
func TestACallWithLateFeedbackLeavesADirectPathWhoseQueueTheRelayAvoids(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := withLateFeedback(thinningDirectPath(t))
	gap := meanOver(t, s, sim.Options{BucketBytes: 1600}, 10, func(call *simtest.Call) float64 {
		return gapEitherWay(call, 7*second, s.Duration).Seconds()
	})
	atMost(t, "the mean of the longest gaps, in seconds,", gap, 5.8)
}
