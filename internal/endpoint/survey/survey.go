// Package survey tells a route's trouble from the access link's, without taking a seat.
//
// A round sends a small Probe to several relays in the same instant, and in some rounds a large Gauge behind each. They cross the
// access link together, so whatever that does to one it does to all. What differs between them is the routes' doing:
//
//	delay  one Probe's round trip is longer
//	loss   one is answered and the other not, far oftener than the other way round
//	rate   one Gauge falls further behind its Probe
//
// A [Survey] keeps the rounds and compares two relays by them. A [Pace] says when another round is worth its bytes (pace.go).
// Both go by the plan's prices (price.go). Package seat sends the packets, and decides. See journal/best-path.md.
package survey

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// memory holds four routine rounds, and mostTrips 40 quick ones.
	memory    = 8 * time.Second
	mostTrips = 120
)

// A timing is when a reply came, or 0, and when its request got to the relay, by the relay's clock.
// It was the nth packet to come.
type timing struct {
	back, there time.Duration
	nth         uint32
}

// A trip is one relay's part of a round.
type trip struct {
	relay wire.Topic
	// size is that of the Gauge on the wire, or 0 if there was none. Its counter is one more than the Probe's.
	size               uint16
	counter            uint32
	sent               time.Duration
	probe, gauge, echo timing
	// direct is how a direct path fared when it was sent.
	direct struct {
		rate float64
		trip time.Duration
	}
}

func (t *trip) answered() bool      { return t.probe.back != 0 }
func (t *trip) took() time.Duration { return t.probe.back - t.sent }

// out is how far the Gauge fell behind the Probe on the way out, where nothing can come between them.
func (t *trip) out() (stretch time.Duration, known bool) {
	return t.gauge.there - t.probe.there, t.answered() && t.gauge.back != 0
}

// home is the same for the two replies on the way back. A packet that came between them would count as the route's doing, so that spoils it.
func (t *trip) home() (stretch time.Duration, known bool) {
	adjacent := t.gauge.back != 0 && t.echo.nth == t.gauge.nth+1
	return t.echo.back - t.gauge.back, adjacent && t.gauge.back-t.sent < heldBack
}

// A Survey is one party's recent rounds. Times must be over 0. The zero value is ready.
type Survey struct {
	trips []trip // oldest first
	// reached is when the newest trip that has been answered was sent.
	reached time.Duration
	// came counts all the packets that have come.
	came uint32
}

// Came notes any packet that has come by the lane. Call it before Probed or Gauged.
func (s *Survey) Came() { s.came++ }

// Sent notes a Probe, and the size of the Gauge behind it, or 0. Those of one instant are a round, and must all be of one lane.
func (s *Survey) Sent(now time.Duration, relay wire.Topic, counter uint32, size int, fare Fare) {
	old := max(len(s.trips)+1-mostTrips, 0)
	for old < len(s.trips) && s.trips[old].sent < now-memory {
		old++
	}
	s.trips = append(slices.Delete(s.trips, 0, old), trip{relay: relay, size: uint16(size), counter: counter, sent: now})
	t := &s.trips[len(s.trips)-1]
	t.direct.rate, t.direct.trip = fare.Up, fare.Trip
}

// Probed takes the reply to a Probe, with the relay's clock.
func (s *Survey) Probed(now time.Duration, relay wire.Topic, counter uint32, clock time.Duration) {
	if t := s.find(relay, counter); t != nil && !t.answered() {
		t.probe, s.reached = timing{now, clock, s.came}, max(s.reached, t.sent)
	}
}

// Gauged takes the reply to a Gauge, or its echo, and reports whether that was awaited.
func (s *Survey) Gauged(now time.Duration, relay wire.Topic, counter uint32, clock time.Duration, echo bool) bool {
	t := s.find(relay, counter-1)
	if t == nil || t.size == 0 {
		return false
	}
	reply := &t.gauge
	if echo {
		reply = &t.echo
	}
	awaited := reply.back == 0
	if awaited {
		*reply = timing{now, clock, s.came}
	}
	return awaited
}

func (s *Survey) find(relay wire.Topic, counter uint32) *trip {
	for i := len(s.trips) - 1; i >= 0; i-- {
		if t := &s.trips[i]; t.relay == relay && t.counter == counter {
			return t
		}
	}
	return nil
}

// Awaited is how many of the newest rounds no relay has answered.
func (s *Survey) Awaited() (rounds int) {
	for i := len(s.trips) - 1; i >= 0 && s.trips[i].sent > s.reached; i-- {
		if i == 0 || s.trips[i-1].sent != s.trips[i].sent {
			rounds++
		}
	}
	return rounds
}
