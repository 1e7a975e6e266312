package seat

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/frame"
)

// This file is for a relay that answers, but too late for any frame to play. Its machine may have lost its CPU, and then its empty
// seats would draw every call that has none. A party that offers feature.Legs counts it as dead, and tells the others so.

const (
	// A relay is slow once its answers have for slowAfter come a whole deadline behind another's. No stall parts two replies for so long.
	slowAfter = 700 * time.Millisecond
	// That is believed for slowFor, unless it answers in time.
	slowFor = 30 * time.Second
)

// A tardiness is since when a relay's answers have all been late, or 0, and until when it counts as slow.
type tardiness struct{ since, until time.Duration }

// time takes an answer that took so long, to a request of the given time.
func (s *Seats) time(y *Relay, k *Link, sent, took time.Duration) {
	if took < k.Lane.Least+frame.Deadline {
		y.slow = tardiness{}
		return
	}
	for _, z := range s.order {
		other := z.Link(k.Lane)
		if other == nil || z == y || other.proved < sent-sameRound {
			continue
		}
		if took < other.rtt+frame.Deadline {
			continue
		}
		if y.slow.since == 0 {
			y.slow.since = s.Now
		}
		neverQuick := k.least >= other.rtt+frame.Deadline && !k.Lane.TLS // where the first answer waits for a handshake
		if neverQuick || s.Now >= y.slow.since+slowAfter {
			y.slow.until = s.Now + slowFor
		}
	}
}

// tooSlow reports that y is slow, and that the call has something better to wait for.
func (s *Seats) tooSlow(y *Relay) bool {
	return s.Now < y.slow.until && first(s.order, func(z *Relay) bool {
		return s.Now >= z.slow.until && z.anyLink((*Link).Answers)
	}) != nil
}
