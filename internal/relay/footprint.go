package relay

import (
	"unsafe"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/sys/prefetch"
)

// Footprint lists the memory that forwarding a lane's packets touches, and gives each of their receivers to the caller, who must not call back into the relay.
func (r *Relay) Footprint(call uint32, from wire.Lane, list *prefetch.List, receiver func(Peer)) {
	s := r.seats.find(call)
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	prefetch.Add(list, r.seats.bucket(call))
	prefetch.Add(list, s)
	for m := s.seated; m != 0; m &= m - 1 {
		slot, l := first(m).Slot(), s.lane(first(m))
		prefetch.Add(list, s.parties[slot])
		list.AddBytes(uintptr(unsafe.Pointer(l)), unsafe.Offsetof(l.joins))
		prefetch.Add(list, &l.tally().news)
		if slot != from.Slot() {
			receiver(l.peer)
			continue
		}
		prefetch.Add(list, &l.tally().spent[0])
		if dues := s.parties[slot].shared; dues != nil {
			prefetch.Add(list, dues)
		}
	}
}
