package share

import (
	"math"
	"time"
)

const (
	// A link is full if it delivers fullShare of its line rate. Two rates within alikeWithin are the same.
	fullShare, alikeWithin = 0.85, 0.05
	// A radio can fill at the same rate twice by chance. So each time that a link fills at another, it loses contradicted of its proofs.
	mostProofs, contradicted = 5, 2
	// A link that has delivered fallenBy times its line rate has fallen, and may rise again.
	fallenBy = 2
	// While spacing keeps coming back to within nearBy of a bucket's rate, that has not changed.
	nearBy = 1.2
	// Otherwise it is taken to have risen by bucketLift of itself after a second, and with the cube of the time.
	bucketLift = 0.1
)

// A bucket finds a link that is shaped by a token bucket, as most fixed lines are. An idle one lets a few
// packets through at once, so spacing overstates its rate. But each time that it fills, it shows the same one.
type bucket struct {
	rate   float64 // when it was last full
	peak   float64 // the most that it has delivered since
	seenAt time.Duration
	// exceeded says that spacing has since shown more, and proofs how often the link has then filled at the same rate again.
	exceeded bool
	proofs   int
}

// observe takes a link's line rate and its load, and whether a queue stands in it.
func (b *bucket) observe(now time.Duration, line, load float64, queued bool) {
	b.peak = max(b.peak, load)
	if line < nearBy*b.rate && line > (1-alikeWithin)*b.rate {
		b.seenAt = now
	}
	switch {
	case !queued:
		b.exceeded = b.exceeded || line > crossedBy*b.rate
	case line == 0 || load < fullShare*line:
	case b.rate == 0 && b.peak < fallenBy*line: // the first rate has the benefit of the doubt, unless the link has just fallen to it
		*b = bucket{rate: line, seenAt: now, proofs: 1}
	case math.Abs(line-b.rate) > alikeWithin*line:
		*b = bucket{rate: line, seenAt: now, proofs: max(b.proofs-contradicted, 0)}
	case b.exceeded:
		b.exceeded, b.proofs = false, min(b.proofs+1, mostProofs)
	}
}

// limit is the most that the line rate can be believed to be.
func (b *bucket) limit(now time.Duration) float64 {
	if b.proofs == 0 {
		return math.Inf(1)
	}
	t := (now - b.seenAt).Seconds()
	return b.rate * (1 + bucketLift*t*t*t)
}
