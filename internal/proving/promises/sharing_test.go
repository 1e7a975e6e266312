package promises

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

func TestACallNeitherStarvesTCPNorIsStarved(t *testing.T) {
	t.Parallel()
	for _, link := range []string{"kbps: 4000, queue_bytes: 60000", "kbps: 2000, queue_bytes: 50000"} {
		s := simtest.OneWay(t, 35*second, "{"+link+", delay: 15ms, cross_tcp: [[5s, 30s]]}")
		call := simtest.StartWith(t, s, sim.Options{})
		atMost(t, "the percentage of bad seconds", call.Finish().AvoidablePct, 10)
		sum := call.Link(uplink, 5*second, 30*second)
		atLeast(t, "TCP's share of the link", float64(sum.CrossBytes)/125/25/s.Parties[0].Networks[0].Up.Kbps, 0.25)
	}
}

// Trains cross at nearly the whole 3,000 kbit/s, though only a third of that is left.
func TestACallFitsBesideTrafficThatDoesNotYield(t *testing.T) {
	t.Parallel()
	call := simtest.StartWith(t, simtest.OneWay(t, 30*second, "{kbps: 3000, cross_kbps: 2000, delay: 25ms}"), sim.Options{})
	verdict := call.Finish()
	atMost(t, "the percentage of bad seconds", verdict.AvoidablePct, 10)
	atMost(t, "the median delay in ms", float64(verdict.WorstScore().DelayP50Ms), 220)
}

// fair holds the calls of a scenario to within 30% of each other, over its last seconds.
func fair(t *testing.T, verdict *check.Verdict, seconds int) {
	t.Helper()
	var rates []float64
	for _, stream := range verdict.Streams {
		sum := 0
		for _, kbps := range stream.Seconds.Kbps[len(stream.Seconds.Kbps)-seconds:] {
			sum += kbps
		}
		rates = append(rates, float64(sum/seconds))
	}
	atLeast(t, fmt.Sprint("the least over the most of ", rates, " kbit/s"), slices.Min(rates)/slices.Max(rates), 0.7)
}

// How far apart the two cameras tick decides whose trains queue behind whose.
func TestTwoCallsShareABottleneckFairly(t *testing.T) {
	t.Parallel()
	for _, phase := range []time.Duration{0, 5 * ms, 16 * ms} {
		t.Run(phase.String(), func(t *testing.T) {
			s := simtest.Load(t, "../../../scenarios/rfc8867/competing-calls.yaml")
			s.Duration, s.Parties = 35*second, s.Parties[:4]
			s.Parties[2].Join, s.Parties[3].Join = 5*second+phase, 5*second+phase
			verdict := simtest.StartWith(t, s, sim.Options{}).Finish()
			atMost(t, "the percentage of bad seconds", verdict.AvoidablePct, 10)
			fair(t, verdict, 20)
		})
	}
}

func TestTheCasesOfRFC8867(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for name, mostBadPct := range map[string]float64{
		"variable-capacity": 5, "variable-capacity-shared": 10, "congested-feedback": 10,
		"competing-calls": 10, "round-trip-fairness": 10, "long-tcp": 10, "short-tcp": 10,
		"long-tcp-deep": 100, // no frame can cross its queue in time, but every promise must hold
	} {
		t.Run(name, func(t *testing.T) {
			s := simtest.Load(t, "../../../scenarios/rfc8867/"+name+".yaml")
			verdict := simtest.StartWith(t, s, sim.Options{}).Finish()
			atMost(t, "the percentage of bad seconds", verdict.AvoidablePct, mostBadPct)
			if len(s.Parties) > 2 {
				fair(t, verdict, 20)
			}
		})
	}
}
