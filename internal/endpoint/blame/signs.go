// Package blame says why a second of a stream was bad, from what its receiver measures anyway. It steers nothing, and sends nothing.
//
// A relay's stamp splits each packet's delay and loss between the sender's uplink and our downlink (stream.go).
// A party also sees its own probes, its relays failing, and its own process and devices falling behind (party.go, troubles.go).
// All of those leave signs, which are weighed when a bad second is summed up (judge.go). See journal/causes.md.
package blame

import (
	"math"
	"slices"
	"time"
)

type kind uint8

const (
	// The sender's packets were late or lost: before a relay, after it, or on a direct path.
	theirUplink kind = iota
	ourDownlink
	unsplit
	// The sender sent nothing. Or nothing has come since, and so nothing shows whether it did.
	theyFellSilent
	stillSilent
	// Frames that came in time were not played in time.
	weDropped

	// Our probes of a relay were slow on their way out, slow on their way back, or prompt on their way back.
	slowOut
	slowBack
	promptBack
	// One got there at once, and took so long to come back that feedback can have been of no use.
	onlyBackJammed
	relayDown
	relayFled
	offline
	weStalled
	weSlept
	// Our encoder skipped frames that were ordered, or our camera had too few.
	encoderBehind
	cameraSlow

	kinds
)

const (
	forever = time.Duration(math.MaxInt64 / 2)
	// mostSigns outlast the 64 s for which a second stays open, at the most that they come.
	mostSigns = 512
	// A delay of harmful is as bad as a loss: little of a frame's 400 ms is left after it.
	harmful = 250 * time.Millisecond
)

// A sign is trouble of one kind over a time. Its weight is from 0 to 1.
type sign struct {
	from, to time.Duration
	weight   float32
	kind     kind
}

type signs []sign

// add extends the latest sign of the kind, if the new one only goes on from it.
func (all *signs) add(k kind, from, to time.Duration, weight float64) {
	for i := len(*all) - 1; i >= max(len(*all)-int(kinds), 0); i-- {
		if s := &(*all)[i]; s.kind == k && s.weight == float32(weight) && from <= s.to {
			s.from, s.to = min(s.from, from), max(s.to, to)
			return
		}
	}
	if len(*all) == mostSigns {
		*all = slices.Delete(*all, 0, mostSigns/8)
	}
	*all = append(*all, sign{from, to, float32(weight), k})
}

// weights are seconds of trouble, by kind.
type weights [kinds]float64

func (w *weights) add(all signs, from, to time.Duration) {
	for _, s := range all {
		if shared := min(s.to, to) - max(s.from, from); shared > 0 {
			w[s.kind] = min(w[s.kind]+float64(s.weight)*shared.Seconds(), (to - from).Seconds())
		}
	}
}

// nextEdge is when a sign first begins or ends after a time.
func (all signs) nextEdge(after time.Duration) time.Duration {
	next := forever
	for _, s := range all {
		if s.from > after {
			next = min(next, s.from)
		} else if s.to > after {
			next = min(next, s.to)
		}
	}
	return next
}

// A meter makes one sign of the packets or frames of half a second, if they came to any harm.
type meter struct {
	from, began, last time.Duration
	harm, count       float64
}

// take counts so many packets, which were under way from one time until now, and their harm in all.
func (m *meter) take(into *signs, k kind, from, now time.Duration, count int, harm float64) {
	const span, negligible = 500 * time.Millisecond, 0.02
	if m.began == 0 || now-m.began > span {
		if s := m.open(k); s.weight > negligible {
			into.add(k, s.from, s.to, float64(s.weight))
		}
		*m = meter{from: from, began: now}
	}
	m.from, m.last, m.harm, m.count = min(m.from, from), now, m.harm+harm, m.count+float64(count)
}

// open is the sign that the meter has yet to make.
func (m *meter) open(k kind) sign {
	return sign{m.from, m.last, float32(min(m.harm/max(m.count, 1), 1)), k}
}

func harmOf(delay time.Duration) float64 { return min(delay.Seconds()/harmful.Seconds(), 1) }

// A floor is the least that a leg has taken, between two clocks that need not agree.
type floor struct {
	least, at time.Duration
	known     bool
}

// over returns by how much a delay, which wraps at span, exceeds the floor. That rises faster than clocks drift.
func (f *floor) over(now, delay, span time.Duration) time.Duration {
	const drift = 1500
	f.least, f.at = f.least+(now-f.at)/drift, now
	excess := ((delay-f.least)%span+span+span/8)%span - span/8
	if !f.known || excess < 0 {
		f.least, f.known, excess = delay, true, 0
	}
	return excess
}

// recent keeps something for each of the last few keys.
type recent[K comparable, V any] []struct {
	key   K
	value V
}

// of returns a key's value, which is valid until the next call.
func (r *recent[K, V]) of(key K) *V {
	const most = 16
	for i := range *r {
		if (*r)[i].key == key {
			(*r)[i], (*r)[i/2] = (*r)[i/2], (*r)[i] // so those in use stay
			return &(*r)[i/2].value
		}
	}
	*r = slices.Insert((*r)[:min(len(*r), most-1)], 0, make(recent[K, V], 1)...)
	(*r)[0].key = key
	return &(*r)[0].value
}
