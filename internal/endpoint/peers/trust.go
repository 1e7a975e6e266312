package peers

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
)

// dropOver puts out a peer whose goodbye has not come, though it has told a coordinator that it left or has filed its report.
func (m *Members) dropOver(now time.Duration, p *Peer) {
	if m.trust.Drop(p.Granted, now-partingFor) {
		m.putOut(now, p)
	}
}

// trusts reports whether a run may be met, as far as the keys and the removals behind our certificates go.
func (m *Members) trusts(r *Run, b meet.Certificate) bool {
	return m.trust.Allows(m.place.own, b) || m.hasMet(r, b)
}

// takeRevoked puts out the parties whose tokens were signed by keys that have been taken out, this one among them.
func (m *Members) takeRevoked(now time.Duration, keys []string) {
	m.trust.Revoke(keys)
	for _, was := range m.Former {
		if m.trust.Revokes(was.Certificate) {
			m.owner.Depart(now, was)
		}
	}
	for _, p := range m.Slots {
		if p != nil && m.trust.Revokes(p.Certificate) {
			m.notes.read[p.Slot].Key = nil
			m.owner.Close(now, p)
			m.unseat(now, p, false)
		}
	}
	if m.trust.Revokes(m.place.own) {
		m.refuse(now, meet.Removed)
	}
}

// Met returns the keys that this party's certificate and its peers' name, for a Hello's Met.
func (m *Members) Met() []string {
	keys := []string{m.place.own.Signer}
	for _, p := range m.Slots {
		if p != nil {
			keys = append(keys, p.Signer)
		}
	}
	slices.Sort(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return key == "" })
}

func (m *Members) mistrust(now time.Duration, b meet.Certificate) {
	ask, tell := m.trust.Doubt(now, b)
	if tell {
		m.tellApart(now, meet.Outdated)
	}
	if ask {
		m.CheckIns.AskAll()
	}
}

// TakeProof takes the removals that follow a Notice, as it would a Welcome's. The Hello that the Notice draws may wait for a long time.
func (m *Members) TakeProof(now time.Duration, notice []byte) (proved bool) {
	if m.owner.Progress().Left {
		return false
	}
	all := meet.ReadProof(m.place.removalKey, notice)
	for _, r := range all {
		if why := r.Refusal(m.place.own); why != "" {
			m.refuse(now, why)
			continue
		}
		var known []meet.Certificate
		for _, p := range m.Slots {
			if p != nil {
				known = append(known, p.Certificate)
			}
		}
		for _, was := range m.Former {
			known = append(known, was.Certificate)
		}
		m.takeRemovals(now, []meet.Removal{r.Removal(known)})
	}
	return len(all) > 0
}

func (m *Members) takeRemovals(now time.Duration, all []meet.Removal) {
	for _, r := range all {
		if m.trust.Remove(r) {
			for slot, note := range m.notes.read {
				if r.Voids(note.Party, r.At) {
					m.notes.read[slot].Key = nil // it proves nothing now
				}
			}
		}
	}
	for _, r := range m.trust.Removals() {
		for _, was := range m.Former {
			if r.Voids(was.Party, was.Issued) {
				m.owner.Depart(now, was)
			}
		}
		for _, p := range m.Slots {
			// A party whose own token is void too is about to settle with the rest.
			void := p != nil && p.Holder != 0 && r.Voids(p.Party, p.Issued)
			if void && (r.Party != "" || !r.Voids("", m.place.own.Issued)) {
				m.putOut(now, p)
			}
		}
	}
}

func (m *Members) putOut(now time.Duration, p *Peer) {
	p.Account.Close(now)
	m.owner.Close(now, p)
	m.unseat(now, p, false)
}
