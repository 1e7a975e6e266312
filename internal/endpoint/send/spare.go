package send

import (
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// spareFrom is the unease from which a second network is worth its battery. A steady link stays under it.
const spareFrom = 0.1

// chooseSpare finds the widest unmetered path by the same relay and the other network of one end. A direct path
// has none: it cannot tell its two access links apart, and so whether the one that a copy would share has room.
func (s *Sender) chooseSpare(slot wire.Slot) {
	spare, in := &s.out.Spares[slot], s.out.Routes[slot][0]
	if spare.Path, spare.Beside = nil, in; in.Relay == "" || s.unease(slot) < spareFrom {
		return
	}
	for _, p := range s.peers[slot].usable {
		free := p.State == route.Open && p.Relay == in.Relay && !p.Metered
		if !free || (p.Near == in.Near) == (p.Far == in.Far) {
			continue
		}
		if spare.Path == nil || p.Level() > spare.Path.Level() {
			spare.Path = p
		}
	}
}
