package forecast

import (
	"math"
	"time"
)

// A lowest is the least value seen over about the last ten seconds.
type lowest struct {
	seconds [10]time.Duration
	current int64
	least   time.Duration
	started bool
}

func (l *lowest) add(now, v time.Duration) {
	second := int64(now / time.Second)
	if !l.started {
		l.started, l.current = true, second-int64(len(l.seconds))
	}
	if second > l.current {
		for s := max(l.current+1, second-int64(len(l.seconds))+1); s <= second; s++ {
			*l.slot(s) = v
		}
		l.current, l.least = second, v
		for _, least := range l.seconds {
			l.least = min(l.least, least)
		}
	}
	*l.slot(l.current), l.least = min(*l.slot(l.current), v), min(l.least, v)
}

func (l *lowest) slot(second int64) *time.Duration {
	return &l.seconds[uint64(second+int64(len(l.seconds)))%uint64(len(l.seconds))]
}

// All searched.
const (
	// The ambient delay rises over ambientRise, by at most ambientStep a sample, and falls by ambientFall of the way at once.
	ambientRise = 250 * time.Millisecond
	ambientStep = 40 * time.Millisecond
	ambientFall = 0.05
	// jitterMemory is how long the spread around it is remembered.
	jitterMemory = 1500 * time.Millisecond
)

// delay follows what a packet meets when none of ours is ahead of it: the path's
// length, and the ambient delay of other people's queues and of moving satellites.
type delay struct {
	floor lowest
	// ambient is the delay of such packets, and jitter their mean distance from it.
	ambient, jitter time.Duration
	ambientAt       time.Duration

	roundTrip time.Duration
	// quickestTrip is kept for the path's whole life, so that feedback which stays late is still seen as late.
	quickestTrip time.Duration
}

// add takes a packet's delay. Alone says that it cannot have waited behind one of ours.
func (d *delay) add(sent, took time.Duration, alone bool) {
	if !d.floor.started {
		d.ambient, d.ambientAt, d.floor.least = took, sent, took
	}
	// A new floor shows that the old one hid a queue, and so did all that was measured from it.
	d.ambient -= max(d.floor.least-took, 0)
	// A queue of ours can stand for longer than the floor's memory, so the floor rises only
	// with the ambient delay. Drift looks like a queue until we send less, and a packet is alone.
	d.floor.add(sent, min(took, d.ambient))
	off := min(took-d.ambient, ambientStep)
	if alone {
		passed := min(sent-d.ambientAt, 50*time.Millisecond)
		d.ambientAt = sent
		d.jitter += scale(off.Abs()-d.jitter, share(passed, jitterMemory))
		d.ambient += scale(max(off, 0), share(passed, ambientRise))
	}
	d.ambient = max(d.ambient+scale(min(off, 0), ambientFall), d.floor.least)
}

func (d *delay) reported(trip time.Duration) {
	trip = max(trip, time.Millisecond)
	if d.roundTrip == 0 {
		d.roundTrip, d.quickestTrip = trip, trip
	}
	d.roundTrip += (trip - d.roundTrip) / 4
	d.quickestTrip = min(d.quickestTrip, trip)
}

// share is how much of a fading memory the given time replaces.
func share(passed, memory time.Duration) float64 {
	return -math.Expm1(-float64(passed) / float64(memory))
}

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }
