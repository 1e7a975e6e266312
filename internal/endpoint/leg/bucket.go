package leg

import "math"

const ( // searched
	// A bucket is taken to hold from smallestBucket to largestBucket bytes. An error in the leg's length hides a smaller one.
	smallestBucket, largestBucket = 2000.0, 48_000.0
	// A bucket surely fills at sureShare of the proven rate. What it would have saved counts from leastSaved bytes.
	sureShare, leastSaved = 0.95, 8000.0
	// A wait is real from leastWait, beyond the jitter. It shows the bytes that passed at once to within sizeError.
	leastWait, sizeError = 0.008, 500.0
	// The shortest is forgotten at leastRise seconds a second.
	leastRise = 0.005
	// Each moves the size down by sizeWeight of the way.
	sizeWeight = 0.4
	// After plainAfter in a row that show none, with no fast train between them, the leg has no bucket.
	plainAfter = 20
)

// A bucket is what is known of the token bucket that a thin leg may have. A large one saves up all idle time. So if a packet
// waits though the leg has had time to spare, the bucket has overflowed, and holds no more than has been spent since.
// The zero value knows nothing.
type bucket struct {
	// smaller is by how much it holds less than largestBucket.
	smaller float64
	// unspent is the least that one with no limit would hold, as of at. Peak is the most that that has been since it was 0.
	unspent, peak float64
	at            Seconds
	// plain counts the waits in a row that were as long as with no bucket at all.
	plain int
	// least is the shortest recent wait, as of leftAt. It is an error in the leg's length, as after a long queue.
	least, leftAt Seconds
	// emptyAt is when a packet last waited.
	emptyAt Seconds
}

func (b *bucket) size() float64 { return max(largestBucket-b.smaller, smallestBucket) }

func (b *bucket) absent() bool { return b.plain > plainAfter }

// enter takes each packet, at the time when it entered a leg of the given rate.
func (b *bucket) enter(at Seconds, bytes float64, rate Rate) {
	b.unspent += sureShare * rate * max(at-b.at, 0)
	b.peak, b.at = max(b.peak, b.unspent), max(at, b.at)
	if b.unspent -= bytes; b.unspent < 0 {
		b.unspent, b.peak = 0, 0
	}
}

// left takes the news that the last of them left at the given time, after the given wait, and the last rate that was measured.
func (b *bucket) left(at, waited, jitter Seconds, last, rate Rate) {
	passed := b.peak - b.unspent - rate*waited
	if passed < -2*sizeError { // it waited behind bytes that were not counted, so the leg had no time to spare
		b.unspent, b.peak, b.at = 0, 0, at
	}
	b.least, b.leftAt = min(b.least+leastRise*(at-b.leftAt), waited), at
	empty := waited-b.least > leastWait+overdueGate*jitter
	if empty {
		b.emptyAt = at
	}
	if last > shapedGain*rate && !b.absent() {
		b.plain = 0
	}
	if b.unspent < leastSaved {
		return
	}
	if empty {
		b.smaller += max(b.size()-max(passed, 0), 0) * sizeWeight
		b.plain++
	}
	if math.Abs(passed) > sizeError {
		b.plain = 0
	}
}
