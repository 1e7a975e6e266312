package forecast

import (
	"slices"
	"time"
)

const (
	// A packet that came more than overtakenBy after a later one was held up on its own, and says nothing of the bottleneck.
	overtakenBy = 3 * time.Millisecond
	// One that was taken for lost is given straggleFor to turn up: TCP's first timeout, and a round trip.
	straggleFor = 500 * time.Millisecond
	// The share that never does is taken over about the last 30.
	straggleFade = 0.97
)

// markOvertaken finds the packets that were held up on their own.
func markOvertaken(flight []*Packet) {
	earliest := time.Duration(1 << 62)
	for _, packet := range slices.Backward(flight) {
		if packet.Fate == Arrived {
			packet.overtaken, earliest = packet.Arrival-overtakenBy > earliest, min(earliest, packet.Arrival)
		}
	}
}

// stragglers follows the packets that were taken for lost. Over TLS most were only waiting behind a resend on
// one connection, while the others went on. Those need no repair to be set aside for them.
type stragglers struct {
	awaited []*Packet
	fates   tally
}

// add takes the packets that were skipped, up to one that was sent at the given time.
func (s *stragglers) add(skipped []*Packet, sent time.Duration) {
	for _, packet := range skipped {
		if packet.Fate == Lost {
			s.awaited = append(s.awaited, packet)
		}
	}
	for ; len(s.awaited) > 0 && sent-s.awaited[0].Sent > straggleFor; s.awaited = s.awaited[1:] {
		s.fates.fade(straggleFade)
		s.fates.add(s.awaited[0].Fate == Lost)
	}
}

// gone is the share of losses that are real.
func (s *stragglers) gone() float64 { return (s.fates.lost + 1) / (s.fates.packets + 1) }
