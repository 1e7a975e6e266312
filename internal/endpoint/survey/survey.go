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
	// A peer that is heard at all leaves no longer gap than longestGap.
	longestGap = 110 * time.Millisecond
)

// A timing is when a reply came, or 0, and when its request got to the relay, by the relay's clock.
// The lane had until then brought so many bytes, and been stalled for so long in all.
type timing struct {
	back, there, stalled time.Duration
	bytes                uint32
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
		rate        [2]float32
		loss        float32
		trip, queue time.Duration
	}
}

func (t *trip) answered() bool      { return t.probe.back != 0 }
func (t *trip) took() time.Duration { return t.probe.back - t.sent }

// A Survey is one party's recent rounds. Times must be over 0. The zero value is ready.
type Survey struct {
	trips []trip // oldest first
	// reached is when the newest trip that has been answered was sent.
	reached time.Duration
	// came counts the bytes of all the packets that have come, the last at cameAt. stalled adds up the long gaps between them.
	came            uint32
	cameAt, stalled time.Duration
}

// Came notes any packet that has come by the lane. Call it before Probed or Gauged.
func (s *Survey) Came(now time.Duration, size int) {
	if gap := now - s.cameAt; gap > longestGap {
		s.stalled += gap
	}
	s.came, s.cameAt = s.came+uint32(size+wire.IPOverhead), now
}

// Sent notes a Probe, and the size of the Gauge behind it, or 0. Those of one instant are a round, and must all be of one lane.
func (s *Survey) Sent(now time.Duration, relay wire.Topic, counter uint32, size int, fare Fare) {
	old := max(len(s.trips)+1-mostTrips, 0)
	for old < len(s.trips) && s.trips[old].sent < now-memory {
		old++
	}
	s.trips = append(slices.Delete(s.trips, 0, old), trip{relay: relay, size: uint16(size), counter: counter, sent: now})
	t := &s.trips[len(s.trips)-1]
	t.direct.rate, t.direct.loss, t.direct.trip = [2]float32{float32(fare.Rate[Up]), float32(fare.Rate[Down])}, float32(fare.BothWays), fare.Trip
	t.direct.queue = fare.Queue
}

// Probed takes the reply to a Probe, with the relay's clock.
func (s *Survey) Probed(now time.Duration, relay wire.Topic, counter uint32, clock time.Duration) {
	if t := s.find(relay, counter); t != nil && !t.answered() {
		t.probe, s.reached = timing{now, clock, s.stalled, s.came}, max(s.reached, t.sent)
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
		*reply = timing{now, clock, s.stalled, s.came}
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

// HeldBack reports that every reply to the newest round that was answered came as late as feedback may.
func (s *Survey) HeldBack() (held bool) {
	for i := len(s.trips) - 1; i >= 0 && s.trips[i].sent >= s.reached; i-- {
		if t := &s.trips[i]; t.answered() {
			if held = t.took() >= heldBack; !held {
				return false
			}
		}
	}
	return held
}

// Blind reports that replies may be held back, so that no round can soon tell anything.
func (s *Survey) Blind() bool { return s.HeldBack() || s.Awaited() >= 2 }

// Crowded reports that the access link has a queue, which the newest round met on its way to a relay that has none of the media.
func (s *Survey) Crowded(now time.Duration, home wire.Topic) bool {
	const queue, lasts = 60 * time.Millisecond, 500 * time.Millisecond
	crowded, sent := false, time.Duration(0)
	for i := len(s.trips) - 1; i >= 0 && s.trips[i].sent >= max(sent, now-memory); i-- {
		if t := &s.trips[i]; t.relay != home && t.answered() {
			if now > t.probe.back+lasts || t.took() >= heldBack || t.took() < s.least(t.relay)+queue {
				return false
			}
			crowded, sent = true, t.sent
		}
	}
	return crowded
}

// Reached is when the newest Probe that has been answered was sent.
func (s *Survey) Reached() time.Duration { return s.reached }

// Awaited is how many of the newest rounds no relay has answered.
func (s *Survey) Awaited() (rounds int) {
	for i := len(s.trips) - 1; i >= 0 && s.trips[i].sent > s.reached; i-- {
		if i == 0 || s.trips[i-1].sent != s.trips[i].sent {
			rounds++
		}
	}
	return rounds
}
