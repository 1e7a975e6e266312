package promises

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// Finish holds a call to every promise.

// unvouched is a call from a party that does not know the time.
func unvouched(t *testing.T, network string) *scenario.Scenario {
	s := nearAndFar(t, network, fibre)
	s.Parties[0].Clock = &scenario.Clock{Offset: 3 * second}
	return s
}

// jamsAt is a short link that stops for a moment, after which others' traffic keeps that queue standing.
func jamsAt(at, lasting time.Duration, before scenario.Conditions, kbps float64) *scenario.Trace {
	short := scenario.Conditions{Kbps: kbps, Delay: 20 * time.Millisecond}
	return &scenario.Trace{Rows: []scenario.Row{
		{Conditions: before}, {At: at, Conditions: scenario.Conditions{Delay: short.Delay}}, {At: at + lasting, Conditions: short}, {At: time.Hour, Conditions: short},
	}}
}

func TestAJamThatTookASatellitesPlacePlaysNothingLate(t *testing.T) {
	t.Parallel()
	const swap = 6 * second
	satellite, short := scenario.Conditions{Kbps: 20000, Delay: 280 * time.Millisecond}, scenario.Conditions{Kbps: 8000, Delay: 20 * time.Millisecond}
	for _, joins := range []time.Duration{5700, 6000, 6300, 10000} {
		s := unvouched(t, "{name: lte, up: {queue_bytes: 520000, cross_kbps: 8100}}")
		n := &s.Parties[0].Networks[0]
		n.Up.Trace = jamsAt(swap, 520*time.Millisecond, satellite, short.Kbps)
		n.Down.Trace = &scenario.Trace{Rows: []scenario.Row{{Conditions: satellite}, {At: swap, Conditions: short}, {At: time.Hour, Conditions: short}}}
		if s.Parties[1].Join = joins * time.Millisecond; joins == 10000 {
			s.Events = []scenario.Event{{At: 5 * second, Do: scenario.Kill, Target: "coordinator:0"}}
		}
		simtest.StartWith(t, s, sim.Options{}).Finish()
	}
}

func TestAFastJamThatReordersDoesNotPassForASatellite(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		s := unvouched(t, "{name: lte, up: {queue_bytes: 4518486, cross_kbps: 84135, reorder_pct: 50}, down: {kbps: 5000, delay: 20ms}}")
		s.Duration, s.Parties[0].Join = 10*second, 630*time.Millisecond
		s.Parties[0].Networks[0].Up.Trace = jamsAt(0, 430*time.Millisecond, scenario.Conditions{}, 83968)
		simtest.StartWith(t, s, sim.Options{Seed: seed + 1}).Finish()
	}
}

func TestACallOverASatelliteFailsOverWithLateFeedback(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for seed := range uint64(6) {
		s := withLateFeedback(unvouched(t, "{name: geo, up: {kbps: 1500, loss_pct: 1, delay: 280ms}, down: {kbps: 6000, loss_pct: 1, delay: 265ms}}"))
		s.Relays = append(s.Relays, scenario.Relay{ID: "next", Region: "eu", Capacity: 10})
		s.Events = []scenario.Event{{At: 14 * second, Do: scenario.Kill, Target: "relay-of:tech"}}
		simtest.StartWith(t, s, sim.Options{Seed: seed + 1}).Finish()
	}
}

func TestACallOverASatelliteOutlivesItsCoordinators(t *testing.T) {
	t.Parallel()
	s := unvouched(t, "{name: geo, up: {kbps: 1500, delay: 290ms}, down: {kbps: 6000, delay: 290ms}}")
	s.Duration = 80 * second
	for _, target := range []scenario.Target{"coordinator:0", "coordinator:1", "coordinator:2"} {
		s.Events = append(s.Events, scenario.Event{At: 6 * second, Do: scenario.Kill, Target: target})
	}
	call := simtest.StartWith(t, s, sim.Options{})
	call.Run(s.Duration)
	atLeast(t, "frames a second, to the satellite", call.Played("clinic", "tech").Between(75*second, 79*second).PerSecond(), 28)
	atLeast(t, "frames a second, from it", call.Played("tech", "clinic").Between(75*second, 79*second).PerSecond(), 28)
}

func TestACallOverASatelliteNeedsNoRelay(t *testing.T) {
	t.Parallel()
	s := unvouched(t, "{name: geo, up: {kbps: 1500, delay: 280ms}, down: {kbps: 6000, delay: 280ms}}")
	s.Duration, s.Relays, s.Core = 12*second, nil, nil
	call := simtest.StartWith(t, s, sim.Options{})
	call.Finish()
	atLeast(t, "frames a second, to the satellite", call.Played("clinic", "tech").Between(7*second, 12*second).PerSecond(), 25)
	atLeast(t, "frames a second, from it", call.Played("tech", "clinic").Between(7*second, 12*second).PerSecond(), 25)
}

func TestAQueueThatStandsOnADeclaredLinkIsNotTakenForMoreDistance(t *testing.T) {
	t.Parallel()
	simtest.Start(t, "../../../audit/open/declared-jam.yaml").Finish()
}
