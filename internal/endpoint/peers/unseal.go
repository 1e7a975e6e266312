package peers

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// Unseal opens a packet from another slot, once, and finds whose it is. It names the reason if it drops it. The body is valid until the next call.
func (m *Members) Unseal(now time.Duration, h wire.Header, d wire.Datagram) (_ *Peer, _ Opening, dropped string) {
	p := m.Peer(h.From.Slot())
	o, dropped := m.open(now, p, h, d)
	if dropped != "" {
		return nil, Opening{}, dropped
	}
	r := o.Run
	if r.ignored {
		return nil, Opening{}, "token expired"
	}
	if m.opened = o.Body; o.Paired && !r.window(h.Type, d).accept(h.Counter) {
		if r == p.Run && r.Proven {
			m.router.Repeated(now+m.dialled, d, h)
		}
		return nil, Opening{}, "replayed"
	}
	if r != p.Run {
		// Once somebody has been put out, only the next note says that the last one's whereabouts are out of date.
		successor := len(p.claimants) > 0 && !slices.Contains(p.claimants, r)
		if p.Run == nil && successor && m.proofKey(p.Slot) == nil {
			m.router.Forget(now+m.dialled, p.Slot)
		}
		// A relay seats only the newer ticket for a slot. The party that we still hear directly may not yet know that it has lost its place.
		if p.claim(r); p.Present() && now-p.HeardAt < AliveFor && !m.router.IsRelay(d.Addr) {
			return nil, Opening{}, "slot in use"
		}
	}
	return p, o, ""
}

// PathOf returns the path that a run's packet came by, and has the router count it as a sign of life if the run may speak for its slot.
func (m *Members) PathOf(now time.Duration, p *Peer, r *Run, h wire.Header, d wire.Datagram) route.Path {
	if again := p.Run != nil && r.ID == p.Run.ID; r != p.Run && (p.keepsSlot(now) || again) {
		return m.router.PathOf(d, h) // whoever has the call key can claim a slot, and must not hide that its holder's path has died
	}
	return m.router.Heard(now+m.dialled, d, h)
}

// Heard takes a packet of the run that is in the call.
func (m *Members) Heard(now time.Duration, p *Peer, by route.Path, h wire.Header) {
	if p.HeardBy = by; p.Run.firsts[h.Type-wire.Media].accept(h.Counter) { // a copy may be a replay, and so is no sign of life
		m.hearFrom(now, p)
	}
	p.answered = p.answered || p.Run.Acquainted || h.Type != wire.Presence
}
