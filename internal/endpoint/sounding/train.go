package sounding

import (
	"math/bits"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/wire"
)

const (
	// shortTrain is 5.5 kB, which a link of 400 kbit/s can take beside a call's handshakes.
	shortTrain = 5
	// A later sounding lengthens them, up to longTrain, which fits a buffer of 20 kB.
	longTrain = 16
	// A link that takes under fastPacket for a packet, 22 Mbit/s, gets the longest trains of all. They may reach it
	// no faster than it can send, and a full queue then drops only every other packet.
	fastPacket = 400 * time.Microsecond
)

// A Direction is Up from the party or Down to it.
type Direction int

// The directions, and their number.
const (
	Up Direction = iota
	Down
	Directions
)

// A train is packets that were sent all at once, and when each reached the far end, by the clock there.
type train struct {
	length int
	asked  bool   // it surely set out, even if none of it came
	got    uint32 // a bit for each place
	// first and last are the times of the first and last to arrive, and bytes what came after the first.
	first, last time.Duration
	bytes       int
}

func (t *train) arrived(place int, at time.Duration) {
	if place > t.length || t.has(place) {
		return
	}
	if t.got == 0 {
		t.first = at
	} else {
		t.bytes += wire.TrainSize(place)
	}
	t.got, t.last = t.got|1<<place, at
}

func (t *train) has(place int) bool { return t.got>>place&1 != 0 }
func (t *train) count() int         { return bits.OnesCount32(t.got) }

// packetTime is how long the link needs for a packet of a train, or 0 if that is unknown.
// It goes by the median train, since a busy host can spread any one, or bunch it.
func (s *Sounding) packetTime(d Direction) time.Duration {
	times := make([]time.Duration, 0, rounds)
	for _, t := range s.trains[d] {
		if t.count() > shortTrain/2 {
			times = append(times, max((t.last-t.first)*time.Duration(wire.TrainSize(2))/time.Duration(t.bytes), 1))
		}
	}
	if len(times) == 0 {
		return s.before[d]
	}
	slices.Sort(times)
	return times[(len(times)-1)/2]
}

func (s *Sounding) fast(d Direction) bool { return 0 < s.packetTime(d) && s.packetTime(d) < fastPacket }

func (s *Sounding) trainLength(d Direction) int {
	switch {
	case s.fast(d):
		return wire.LongestTrain
	case s.packetTime(d) == 0 || s.cramped[d]:
		return shortTrain
	}
	return min(max(int(s.leastTrain/s.packetTime(d)), shortTrain), longTrain)
}
