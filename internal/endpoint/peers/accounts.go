package peers

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/ledger"
)

// PeerOf returns the peer whose account this is, in a slot or lately so, or nil.
func (m *Members) PeerOf(a *ledger.Account) *Peer {
	for _, all := range [][]*Peer{m.Slots[:], m.Former} {
		if i := slices.IndexFunc(all, func(p *Peer) bool { return p != nil && p.Account == a }); i >= 0 {
			return all[i]
		}
	}
	return nil
}

func (m *Members) contact(now time.Duration, a *ledger.Account) (c ledger.Contact) {
	if p := m.PeerOf(a); p != nil {
		c = ledger.Contact{Seated: !p.Unseated, HeardAt: p.HeardAt, Deaf: p.Run.Deaf, Delivering: !p.Unseated && m.owner.Delivering(now, p)}
		c.Awaited = c.Seated || m.owner.Progress().HungUp && p.HeardAt >= m.owner.Progress().HungUpAt // it is changing slots
	}
	for slot, noted := range m.notes.accounts {
		holder := m.Slots[slot]
		taken := holder.keepsSlot(now) && holder.Holder != a.Holder // a device's next stay takes over at once
		c.Awaited = c.Awaited || noted == a && !taken
	}
	if p := m.PeerOf(a); p != nil && p.Gone(now) {
		c.Awaited = false
	}
	return c
}

// Expects reports whether an account, which may be nil, is of a stay that we are yet to meet.
func (m *Members) Expects(a *ledger.Account) bool {
	if a == nil || a.Party == m.c.Party {
		return false
	}
	return m.Noted(a) && !a.Answered() && !a.Closed()
}
