package peers

import (
	"encoding/binary"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// Addressees names the runs that are to get a Presence for a slot, the likeliest first. A nil one is whoever is there.
func (m *Members) Addressees(now time.Duration, to *Peer, send func(r *Run, first bool)) {
	r := to.Run
	if r == nil && len(to.claimants) > 0 {
		r = to.claimants[0]
	}
	send(r, true)
	// If that run is dead, its successor may be waiting to hear from us, under other keys or under none.
	switch {
	case r == nil || r.Keys == nil:
	case !r.Proven && (r.Ousted || now-r.HeardAt > AliveFor):
		send(nil, false)
	case now-r.HeardAt > Unreachable && m.c.Rand.IntN(3) == 0:
		var other *Run
		if i := m.c.Rand.IntN(len(to.claimants) + 1); i < len(to.claimants) {
			other = to.claimants[i]
		}
		send(other, false)
	}
}

// SealPresence appends a Presence for one run to its header, with the next step of the handshake if that is not done.
func (m *Members) SealPresence(now time.Duration, header []byte, counter uint32, to *Peer, r *Run, presence body.Presence) []byte {
	packet, sealer := m.prefix(now, header, counter, to, r)
	if r != nil && r.Keys != nil && sealer != r.Keys.Out {
		presence = body.Presence{Route: presence.Route} // any party of the call can open this one
	}
	if sealer == m.place.greeting && packet[wire.HeaderSize+runSize] == stepOffer {
		presence.Introduction = &body.Introduction{Certificate: m.place.nameless}
	}
	key, room := (*wire.Key)(nil), wire.BaseDatagram-wire.TagSize-len(packet)
	if to.Slot.Extra() {
		room -= wire.TrailerSize
	}
	if len(packet) > stepAt {
		key = m.proofKey(to.Slot)
	}
	if key != nil {
		packet[stepAt], room = packet[stepAt]|withProof, room-proofSize
	}
	if m.body = presence.Append(m.body[:0]); len(m.body) > room {
		m.body = m.body[:len(m.body)-len(presence.Route)]
	}
	packet = sealer.Seal(packet, m.body)
	if wire.MarkDirect(packet, false); key != nil {
		h, _ := wire.ParseHeader(packet)
		packet = binary.BigEndian.AppendUint64(packet, proof(key, h, packet))
	}
	return packet
}

// Introduction is what a run is shown until it has accepted us: our name only if it may meet us.
func (m *Members) Introduction(now time.Duration, r *Run) *body.Introduction {
	if !r.cleared {
		return &body.Introduction{Certificate: m.place.nameless}
	}
	return &body.Introduction{Certificate: m.place.certificate, ReceiveOnly: m.c.ReceiveOnly, Captured: m.book.Expired(now)}
}

// Heeds reports whether a run may tell the router where the call is.
// A party that was removed or has expired can still greet, and must not choose the others' relays.
func (m *Members) Heeds(now time.Duration, p *Peer, r *Run) bool {
	suspect := r.barredAt != 0 || len(m.trust.Sums()) > 0
	welcome := !suspect && (r.cleared || !m.place.talk.talking(now))
	return r == p.Run || p.Run == nil && welcome
}
