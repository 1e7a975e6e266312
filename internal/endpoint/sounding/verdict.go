package sounding

import (
	"time"

	"github.com/harborline/harborline/internal/wire"
)

// What these let through, and at what cost to real satellites, is in journal/long-links.md.
const (
	// An echo is on the floor if it is within a share of what a train would add to a queue, or within leastMargin,
	// which a busy host can often keep to. The share is smaller where a packet takes under slowPacket,
	// since a queue then gains and loses more packets in a round by chance.
	slowShare, fastShare = 4, 8
	slowPacket           = time.Millisecond
	leastMargin          = 250 * time.Microsecond
	// A round is calm if so many of its echoes are.
	calmEchoes = 3
)

// The trains may lose one packet in so many. What goes up is counted by its echoes, which may be lost as well.
var lossShare = [directions]int{up: 6, down: 8}

// Long reports, of a sounding that is over, whether the link has shown that it has no standing queue.
func (s *Sounding) Long() bool {
	return s.tried(up) && s.tried(down) && !s.cut(up) && !s.cut(down) && s.calm()
}

// sent returns the trains that surely set out. One that was to come down may never have been asked for.
func (s *Sounding) sent(d direction) (trains []train) {
	for round, t := range s.trains[d] {
		if asked := d == up || s.trains[up][round].has(1); t.length > 0 && (asked || t.count() > 0) {
			trains = append(trains, t)
		}
	}
	return trains
}

// tried reports whether a direction has had enough trains, and long enough, to show a queue.
func (s *Sounding) tried(d direction) bool {
	trains := s.sent(d)
	return len(trains) >= loadedRounds-2 && (!s.fast(d) || trains[len(trains)-2].length == wire.LongestTrain)
}

// cut reports whether a direction lacked room for its trains.
func (s *Sounding) cut(d direction) bool {
	var sent, lost int
	for _, t := range s.sent(d) {
		sent, lost = sent+t.length, lost+t.length-t.count()
	}
	return lost*lossShare[d] > sent
}

// calm reports whether the delay came back to one floor in each rest, and after all the trains but one.
func (s *Sounding) calm() bool {
	missed := 0
	for round := range rounds {
		if s.onFloor(round) < calmEchoes {
			if missed++; !loaded(round) || missed > 1 {
				return false
			}
		}
	}
	return true
}

// onFloor counts a round's echoes that are. A rest is judged as the round next to it is.
func (s *Sounding) onFloor(round int) (echoes int) {
	like := min(max(round, 1), loadedRounds)
	margin := max(min(s.margin(up, like), s.margin(down, like)), leastMargin)
	for _, q := range s.requests {
		if q.round == round && q.took != 0 && q.took <= s.floor+margin {
			echoes++
		}
	}
	return echoes
}

func (s *Sounding) margin(d direction, round int) time.Duration {
	adds := s.packetTime(d) * time.Duration(s.trains[d][round].length)
	if s.packetTime(d) < slowPacket {
		return adds / fastShare
	}
	return adds / slowShare
}
