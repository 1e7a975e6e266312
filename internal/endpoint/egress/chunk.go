package egress

import (
	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// Chunk sends part of a file at once, on a receiver's first path only. It never waits here, where it would be in the picture's way.
func (s *Scheduler) Chunk(now forecast.Seconds, slot wire.Slot, chunk []byte, cargo *flight.Cargo, send func(wire.Datagram)) {
	s.transmit(now, &Item{Tail: body.Media{Chunk: true, Data: chunk}, Cargo: cargo, By: s.Routes[slot][0]}, flight.Only(slot), send)
}

// ChunkReady is when a chunk would overflow no leg, leave a frame its burst, and spend no limit further ahead than so.
func (s *Scheduler) ChunkReady(now forecast.Seconds, slot wire.Slot, ahead forecast.Seconds) forecast.Seconds {
	const burst = 0.02
	up, down := s.Routes[slot][0].Ready()
	return max(up, down, s.spent[slot]-burst, now+s.ahead(now, slot)-ahead)
}

// Holds reports whether any packet waits for a receiver.
func (s *Scheduler) Holds(slot wire.Slot) bool {
	for i := range s.items {
		if s.items[i].To.Has(slot) {
			return true
		}
	}
	return false
}
