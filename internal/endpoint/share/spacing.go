package share

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A link's rate is read from the packets of the last spacingSpan, and from at least fewestGaps that are not stale.
	staleAfter  = 500 * time.Millisecond
	spacingSpan = 200 * time.Millisecond
	fewestGaps  = 8
	// A downlink's rate is that of its closest closeShare of bytes. All of a train's packets are close, so its rate is their median.
	closeShare, trainShare = 0.22, 0.62
	// leastGap is the wire's unit of time.
	leastGap = 50 * time.Microsecond
)

// spacing reads a link's rate from the gaps between packets. A link cannot deliver a packet
// sooner after the last than its size allows, so this needs no knowledge of the path's length.
// It can be too high, past a token bucket or beside foreign traffic, but a full link shows its own rate.
type spacing struct {
	gaps  [48]gap
	count int
}

type gap struct {
	at          time.Duration
	bytes, rate float64
}

func (s *spacing) add(at time.Duration, bytes float64, took time.Duration) {
	s.gaps[s.count%len(s.gaps)] = gap{at, bytes, bytes / max(took, leastGap).Seconds()}
	s.count++
}

// rate returns the rate that the given share of recent bytes arrived at or above, or 0 if too few have.
func (s *spacing) rate(share float64) float64 {
	if s.count < fewestGaps/2 {
		return 0
	}
	var space [len(s.gaps)]gap
	var bytes float64
	recent := space[:0]
	for i := s.count - 1; i >= max(s.count-len(s.gaps), 0); i-- {
		g := s.gaps[i%len(s.gaps)]
		if len(recent) >= fewestGaps && recent[0].at-g.at > spacingSpan || len(recent) > 0 && recent[0].at-g.at > staleAfter {
			break
		}
		recent, bytes = append(recent, g), bytes+g.bytes
	}
	slices.SortFunc(recent, func(a, b gap) int { return cmp.Compare(b.rate, a.rate) })
	for bytes *= share; len(recent) > 1 && bytes > recent[0].bytes; recent = recent[1:] {
		bytes -= recent[0].bytes
	}
	return recent[0].rate
}
