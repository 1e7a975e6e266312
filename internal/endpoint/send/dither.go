package send

import (
	"slices"
	"time"
)

const (
	// mostDither is most of a frame's interval.
	mostDither = 25 * time.Millisecond
	// frameNeeds so much of its slack to cross the bottleneck. On a satellite link that is all there is.
	frameNeeds = 60 * time.Millisecond
)

// dither holds a frame back for a random part of its interval, on a bottleneck that is being shared.
// Two cameras keep one phase for minutes, and a call whose trains always travel inside
// another's looks to that one like a slower link, not like a neighbour to make room for.
func (s *Sender) dither(now time.Duration) {
	if len(s.pacer.queue) == 0 && slices.ContainsFunc(s.peers, func(p *peer) bool { return p.outlook.Yielding }) {
		most := mostDither
		for _, p := range s.peers {
			most = min(most, p.outlook.Slack()-frameNeeds)
		}
		s.pacer.free = max(s.pacer.free, now+time.Duration(s.Rand.Float64()*float64(most)))
	}
}
