package forecast

import (
	"math"
	"time"
)

// Chosen on random policers: see journal/overflow.md.
const (
	// A trickle is judged after trickleLosses, if they are at least trickleLoss of the packets.
	trickleLosses, trickleLoss = 30, 0.12
	// Chance strays by about 1.2 deviations, and seldom by under trickleEven.
	trickleEven = 0.5
)

// A trickle finds a policer that a bottleneck before it has hidden, by respacing our packets.
// An empty bucket passes bytes at an even rate whatever is offered. Chance would let them wander.
type trickle struct {
	// passed has the time of each arrival since the first loss, and the bytes so far.
	passed []passage
	// lost counts the packets lost since then, and squares sums the squared sizes of all.
	lost    int
	squares float64
}

type passage struct {
	at    time.Duration
	bytes float64
}

// add takes a packet. Once enough are lost it returns the rate of the rest, if that was too even for chance, or else 0.
func (t *trickle) add(p *Packet) (rate float64) {
	if p.Fate == Lost {
		t.lost++
	}
	if t.lost == 0 {
		return 0
	}
	if t.squares += float64(p.Size * p.Size); p.Fate != Lost {
		bytes := float64(p.Size + p.Ahead)
		if n := len(t.passed); n > 0 {
			bytes += t.passed[n-1].bytes
		}
		t.passed = append(t.passed, passage{p.Arrival, bytes})
	}
	loss := float64(t.lost) / float64(t.lost+len(t.passed))
	if loss < trickleLoss || t.lost >= trickleLosses {
		if t.lost >= trickleLosses && len(t.passed) >= trickleLosses/2 {
			rate = t.evenRate(math.Sqrt(t.squares * loss * (1 - loss)))
		}
		*t = trickle{passed: t.passed[:0]}
	}
	return rate
}

// evenRate returns the rate of passage, or 0 if it strays from a straight line by about as much as chance's deviation.
func (t *trickle) evenRate(deviation float64) float64 {
	first, last := t.passed[0], t.passed[len(t.passed)-1]
	if last.at <= first.at {
		return 0
	}
	rate := (last.bytes - first.bytes) / (last.at - first.at).Seconds()
	var least, most float64
	for _, p := range t.passed {
		ahead := p.bytes - first.bytes - rate*(p.at-first.at).Seconds()
		least, most = min(least, ahead), max(most, ahead)
	}
	if most-least > trickleEven*deviation {
		return 0
	}
	return rate
}
