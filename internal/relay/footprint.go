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
	prefetch.Read(list, r.seats.bucket(call))
	list.Write(unsafe.Pointer(s), unsafe.Offsetof(s.parties)+unsafe.Sizeof(s.parties)/2)
	for m := s.seated; m != 0; m &= m - 1 {
		p, l := s.parties[first(m).Slot()], s.lane(first(m))
		const stamping = unsafe.Offsetof(l.own) + unsafe.Offsetof(l.own.spent) // where what a copy needs ends
		if l.shared != nil {
			prefetch.Write(list, &l.shared.news)
		}
		if first(m).Slot() != from.Slot() {
			list.Write(unsafe.Pointer(&l.peer), stamping-unsafe.Offsetof(l.peer))
			receiver(l.peer)
		} else if first(m) == from {
			list.Write(unsafe.Pointer(p), unsafe.Offsetof(p.firstLane))
			list.Write(unsafe.Pointer(l), stamping)
			prefetch.Write(list, &l.tally().spent[0])
			if p.shared != nil {
				prefetch.Write(list, p.shared)
			}
		}
	}
}
