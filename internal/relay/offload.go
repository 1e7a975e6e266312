package relay

import (
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// offload tells an Offload of a change in a main place. It passes on whatever is from or for an extra one.
// Only the lanes that it forwards for, and their parties, keep their accounts in its memory.
func (r *Relay) offload(s *seat, slot wire.Slot) {
	if r.config.Offload == nil || slot.Extra() {
		return
	}
	var peers [wire.LanesPerParty]Peer
	for n := range peers {
		if l := s.lane(wire.NewLane(slot, n)); l != nil {
			peers[n] = l.peer
		}
	}
	p := s.parties[slot]
	tallies, dues := r.config.Offload.Seat(s.id, slot, p.key, peers)
	if p.shared = nil; dues != nil {
		dues.Obeys.Store(p.obeys)
		reconcile(&p.due, &dues.Rate)
		reconcile(&p.ceilingDue, &dues.Ceiling)
	}
	for n, shared := range tallies {
		switch l := p.lane(wire.NewLane(slot, n)); {
		case shared == nil:
			l.share(nil)
		case peers[n].way() == ByKernel:
			l.share(shared)
			p.shared = dues
		default: // should the lane come back to it, what it kept must not pass for newer
			l.share(nil)
			shared.news.Store(0)
			shared.copies.Store(0)
		}
	}
}

// reconcile gives both accounts the later of their due times.
func reconcile(own *time.Duration, shared *atomic.Int64) {
	*own = max(*own, time.Duration(shared.Load()))
	shared.Store(int64(*own))
}
