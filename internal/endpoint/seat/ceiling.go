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

// CeilingKbps returns the lowest ceiling of the relays that seat us, or 0 if none has one.
func (s *Seats) CeilingKbps() (kbps int) {
	if !s.config.Features.Has(feature.Ceilings) {
		return 0
	}
	for _, y := range s.order {
		if y.ceiling.kbps != 0 && y.seated() {
			its := max(int(y.ceiling.kbps), leastCeilingKbps)
			kbps = min(cmp.Or(kbps, its), its)
		}
	}
	return kbps
}
