package peers

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// CheckIn is for a party that is in its call. It keeps it informed, by the relays' digests or by Hellos, and returns when to call it again.
func (m *Members) CheckIn(now time.Duration) (next time.Duration) {
	next = m.CheckIns.FetchDigest(now, func(try int, ask wire.DigestAsk) time.Duration {
		return m.router.AskDigest(now+m.dialled, try, ask, m.c.Output)
	})
	// Only a Hello tells the coordinators that a peer has fallen silent.
	silent := func(p *Peer) bool { return p.Present() && now-p.HeardAt >= meet.FreeAfter }
	m.CheckIns.Poll(now, m.place.stay, !slices.ContainsFunc(m.Slots[:], silent))
	return next
}

// TakeDigest takes a relay's answer, and names the reason if it dropped it.
func (m *Members) TakeDigest(now time.Duration, d wire.Datagram) (dropped string) {
	slice, ok := m.router.ReadDigest(d)
	if !ok {
		return "forged control"
	}
	m.CheckIns.TakeDigest(now, m.place.signer, m.seat, slice)
	return ""
}
