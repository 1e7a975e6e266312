package sounding

import (
	"cmp"
	"math/bits"
	"time"

	"github.com/harborline/harborline/internal/wire"
)

const (
	// shortTrain is 5.5 kB, which a link of 400 kbit/s can take beside a call's handshakes.
	shortTrain = 5
	// Once the rates are known, the faster direction's trains grow until they last as long as the slower's, since the
	// briefer sets how still the link must be. They stop at longTrain, which fits a buffer of 20 kB.
	longTrain = 16
	// A link that takes under fastPacket for a packet, 22 Mbit/s, gets the longest trains of all. They may reach it
	// no faster than it can send, and a full queue then drops only every other packet.
	fastPacket = 400 * time.Microsecond
)

type direction int

const (
	up direction = iota
	down
	directions
)

// A train is packets that were sent all at once, and when each reached the far end, by the clock there.
type train struct {
	length int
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
// It goes by the quickest train, since a busy host or other traffic can spread any one.
func (s *Sounding) packetTime(d direction) (least time.Duration) {
	for _, t := range s.trains[d] {
		if t.count() > shortTrain/2 {
			took := max((t.last-t.first)*time.Duration(wire.TrainSize(2))/time.Duration(t.bytes), 1)
			if least == 0 || took < least {
				least = took
			}
		}
	}
	return cmp.Or(least, s.before[d])
}

func (s *Sounding) fast(d direction) bool { return 0 < s.packetTime(d) && s.packetTime(d) < fastPacket }

func (s *Sounding) trainLength(d direction) int {
	switch {
	case s.fast(d):
		return wire.LongestTrain
	case s.packetTime(d) == 0 || s.cramped:
		return shortTrain
	}
	lasts := max(shortTrain*max(s.packetTime(up), s.packetTime(down)), s.leastTrain)
	return min(int(lasts/s.packetTime(d)), longTrain)
}
