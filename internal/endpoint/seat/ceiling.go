package seat

import (
	"cmp"

	"github.com/harborline/harborline/internal/protocol/feature"
)

// leastCeilingKbps has room for sound and the floor, with their headers and some repair. No relay is believed that asks for less.
const leastCeilingKbps = 300

// A ceiling is the most that a relay lets us send it, or 0, by its answer to the newest request that has had one.
type ceiling struct {
	kbps    uint16
	counter uint32
}

// hear takes an answer. Counters follow the clock, so those of different lanes can be compared.
func (c *ceiling) hear(counter uint32, kbps uint16) {
	if counter >= c.counter {
		*c = ceiling{kbps, counter}
	}
}

// Ceilings yields the relays that seat us and have one, with its kbit/s.
func (s *Seats) Ceilings(yield func(*Relay, int) bool) {
	if !s.config.Features.Has(feature.Ceilings) {
		return
	}
	for _, y := range s.order {
		if y.ceiling.kbps != 0 && y.seated() && !yield(y, max(int(y.ceiling.kbps), leastCeilingKbps)) {
			return
		}
	}
}

// CeilingKbps returns the lowest of them, or 0 if there is none.
func (s *Seats) CeilingKbps() (lowest int) {
	for _, kbps := range s.Ceilings {
		lowest = min(cmp.Or(lowest, kbps), kbps)
	}
	return lowest
}

// SparesSound reports whether we and a relay both offer the mark of sound.
func (s *Seats) SparesSound(relay string) bool {
	if !s.config.Features.Has(feature.SoundMark) {
		return false
	}
	y := s.Named(relay)
	return y != nil && y.features.Has(feature.SoundMark)
}
