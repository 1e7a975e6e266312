package endpoint

import (
	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// CeilingKbps returns the most that the party's relays let it send them, or 0 for no limit.
func (e *Endpoint) CeilingKbps() int { return e.router.CeilingKbps() }

// markSound marks o.packet, whose Media body is b, if that holds only sound and p's relay would spare it.
func (o *port) markSound(p route.Path, b []byte) {
	m := &o.sealed
	if !o.e.router.SparesSound(p.Relay) || m.Parse(b) != nil {
		return
	}
	if len(m.Audio) > 0 && m.Tail == body.Padding && len(m.Data) == 0 {
		wire.MarkSound(o.packet)
	}
}
