package endpoint

import "github.com/harborline/harborline/internal/endpoint/peers"

// shareSteadiness tells a peer whether our path to it is steady, and has its pictures shown at once while it says that of its own.
// Only a sender can tell a link with room to spare from a radio link in a quiet spell. Each channel begins with neither steady.
func (e *Endpoint) shareSteadiness(p *peers.Peer) {
	p.Receiver.SetEager(e.c.Eager && p.Run.Steady)
	if steady := e.sender.Steady(p.Slot); steady != p.Run.ToldSteady {
		record := []byte{recordSteady, 0}
		if p.Run.ToldSteady = steady; steady {
			record[1] = 1
		}
		p.Run.Channel.Send(record)
	}
}
