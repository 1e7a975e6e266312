package sounding

import (
	"cmp"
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
	at     [wire.LongestTrain + 1]time.Duration
}

func (t *train) arrived(place int, at time.Duration) {
	if place <= t.length && !t.has(place) {
		t.got, t.at[place] = t.got|1<<place, at
	}
}

// places lists those that arrived, in the order that they did.
func (t *train) places() (places []int) {
	for place := range t.length + 1 {
		if t.has(place) {
			places = append(places, place)
		}
	}
	slices.SortStableFunc(places, func(a, b int) int { return cmp.Compare(t.at[a], t.at[b]) })
	return places
}

// packetTime is the mean time between its arrivals, for packets of one size. Where a link holds some packets
// back, the longest wait is left out: it would make a fast link look slow, and so be judged too kindly.
func (t *train) packetTime(reorders bool) time.Duration {
	var took, longest time.Duration
	var bytes, longestBytes int
	places := t.places()
	for i, place := range places[1:] {
		gap := t.at[place] - t.at[places[i]]
		if took, bytes = took+gap, bytes+wire.TrainSize(place); reorders && gap > longest {
			longest, longestBytes = gap, wire.TrainSize(place)
		}
	}
	if longest < took/2 { // it did not stand out
		longest, longestBytes = 0, 0
	}
	return max((took-longest)*time.Duration(wire.TrainSize(2))/time.Duration(bytes-longestBytes), 1)
}

func (t *train) has(place int) bool { return t.got>>place&1 != 0 }
func (t *train) count() int         { return bits.OnesCount32(t.got) }

// packetTime is how long the link needs for a packet of a train, or 0 if that is unknown.
// It goes by the median train, since a busy host can spread any one, or bunch it.
func (s *Sounding) packetTime(d Direction) time.Duration {
	times := make([]time.Duration, 0, rounds)
	reorders := slices.ContainsFunc(s.trains[d][:], func(t train) bool { return !slices.IsSorted(t.places()) })
	for _, t := range s.trains[d] {
		if t.count() > shortTrain/2 {
			times = append(times, t.packetTime(reorders))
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
