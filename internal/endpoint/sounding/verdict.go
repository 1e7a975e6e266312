package sounding

import (
	"math"
	"time"

	"github.com/harborline/harborline/internal/wire"
)

const (
	// A round is calm if so many of its eleven echoes are on the floor.
	calmEchoes = 3
	// leastMargin is as still as a busy host can often keep, and as the mirror's clock can tell.
	leastMargin = 250 * time.Microsecond
	// Two clocks part by at most mostDrift parts in a million. A driftStep is 0.1 ms in a sounding.
	mostDrift, driftStep = 1000, 50
	driftDivisor         = 1e6 / mostDrift
	// A direction that misses jamMisses rounds, or loses one in jamLoss, has not failed by bad luck.
	jamMisses, jamLoss = 7, 3
	// slowPacket is 9 Mbit/s.
	slowPacket = time.Millisecond
)

// A standard is what a direction must meet.
type standard struct {
	// An echo is on the floor if it is within a marginShare of what a train would add to a queue.
	marginShare int
	// The trains may lose one packet in lossShare.
	lossShare int
}

// standard is stricter on a quick link. Its queue wanders by more packets in a round, and may drop only every other
// one of a train. How near any queue has come to these, and what they cost a satellite, is in journal/long-links.md.
func (s *Sounding) standard(d Direction) standard {
	if s.packetTime(d) < slowPacket {
		return standard{marginShare: 8, lossShare: 7}
	}
	return standard{marginShare: 4, lossShare: 5}
}

// Proof returns what a sounding that is over has shown, or nil if it has found neither direction clear.
func (s *Sounding) Proof(now time.Duration) *Proof {
	p := &Proof{first: s.first + uint32(len(s.requests)), due: now}
	for d := range Directions {
		p.clear[d] = s.tried(d) && !s.cut(d) && s.missed(d) <= 1
		p.floor[d] = math.MaxInt64
		for _, q := range s.requests {
			if q.round == rounds-1 && q.took != 0 && q.legs[d] < p.floor[d] {
				p.floor[d], p.clearAt[d] = q.legs[d], q.sent
			}
		}
	}
	if !p.clear[Up] && !p.clear[Down] {
		return nil
	}
	return p
}

// Jammed reports whether a direction has plainly failed, so that it is no use to ask again soon.
func (s *Sounding) Jammed(d Direction) bool { return s.loses(d, jamLoss) || s.missed(d) >= jamMisses }

// sent returns the trains that surely set out.
func (s *Sounding) sent(d Direction) (trains []train) {
	for _, t := range s.trains[d] {
		if t.asked || t.count() > 0 {
			trains = append(trains, t)
		}
	}
	return trains
}

// tried reports whether a direction has had enough trains, and long enough, to show a queue.
func (s *Sounding) tried(d Direction) bool {
	trains := s.sent(d)
	return len(trains) >= loadedRounds-2 && (!s.fast(d) || trains[len(trains)-2].length == wire.LongestTrain)
}

// cut reports whether a direction lacked room for its trains.
func (s *Sounding) cut(d Direction) bool { return s.loses(d, s.standard(d).lossShare) }

// loses reports whether its trains lost more than one packet in so many.
func (s *Sounding) loses(d Direction, share int) bool {
	var sent, lost int
	for _, t := range s.sent(d) {
		sent, lost = sent+t.length, lost+t.length-t.count()
	}
	return lost*share > sent
}

// missed counts the rounds in which a direction's delay did not come back to its floor. A rest counts twice.
// It is timed by two clocks, so the floor may slope as far as they can drift.
func (s *Sounding) missed(d Direction) int {
	least := math.MaxInt
	for ppm := -mostDrift; ppm <= mostDrift && least > 0; ppm += driftStep {
		least = min(least, s.missedAt(d, time.Duration(ppm)))
	}
	return least
}

func (s *Sounding) missedAt(d Direction, ppm time.Duration) (missed int) {
	delay := func(q request) time.Duration { return q.legs[d] - (q.sent-s.requests[0].sent)*ppm/1e6 }
	floor := time.Duration(math.MaxInt64)
	for _, q := range s.requests {
		if q.took != 0 {
			floor = min(floor, delay(q))
		}
	}
	for round := range rounds {
		// A rest is judged as the round next to it is.
		margin, echoes := s.margin(d, min(max(round, 1), loadedRounds)), 0
		for _, q := range s.requests {
			if q.round == round && q.took != 0 && delay(q)-floor <= margin {
				echoes++
			}
		}
		if echoes < calmEchoes {
			if missed++; !loaded(round) {
				missed++
			}
		}
	}
	return missed
}

func (s *Sounding) margin(d Direction, round int) time.Duration {
	adds := s.packetTime(d) * time.Duration(s.trains[d][round].length)
	return max(adds/time.Duration(s.standard(d).marginShare), leastMargin)
}
