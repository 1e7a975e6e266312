package endpoint

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
)

// dropOver puts out a peer whose goodbye has not come, though it has told a coordinator that it left or has filed its report.
func (e *Endpoint) dropOver(now time.Duration, p *peer) {
	if e.trust.Drop(p.Granted, now-partingFor) {
		e.putOut(now, p)
	}
}

// trusts reports whether a run may be met, as far as the keys and the removals behind our certificates go.
func (e *Endpoint) trusts(r *run, b meet.Certificate) bool {
	return e.trust.Allows(e.place.own, b) || e.hasMet(r, b)
}

// takeRevoked puts out the parties whose tokens were signed by keys that have been taken out, this one among them.
func (e *Endpoint) takeRevoked(now time.Duration, keys []string) {
	e.trust.Revoke(keys)
	for _, was := range e.former {
		if e.trust.Revokes(was.Certificate) {
			e.depart(now, was)
		}
	}
	for _, p := range e.peers {
		if p != nil && e.trust.Revokes(p.Certificate) {
			e.notes.read[p.slot].Key = nil
			e.close(now, p)
			e.unseat(now, p, false)
		}
	}
	if e.trust.Revokes(e.place.own) {
		e.refuse(now, meet.Removed)
	}
}

// Met returns the keys that this party's certificate and its peers' name, for a Hello's Met.
func (e *Endpoint) Met() []string {
	keys := []string{e.place.own.Signer}
	for _, p := range e.peers {
		if p != nil {
			keys = append(keys, p.Signer)
		}
	}
	slices.Sort(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return key == "" })
}

func (e *Endpoint) mistrust(now time.Duration, b meet.Certificate) {
	ask, tell := e.trust.Doubt(now, b)
	if tell {
		e.tellApart(now, meet.Outdated)
	}
	if ask {
		e.checkIns.AskAll()
	}
}

func (e *Endpoint) takeRemovals(now time.Duration, all []meet.Removal) {
	for _, r := range all {
		if e.trust.Remove(r) {
			for slot, note := range e.notes.read {
				if r.Voids(note.Party, r.At) {
					e.notes.read[slot].Key = nil // it proves nothing now
				}
			}
		}
	}
	for _, r := range e.trust.Removals() {
		for _, was := range e.former {
			if r.Voids(was.Party, was.Issued) {
				e.depart(now, was)
			}
		}
		for _, p := range e.peers {
			// A party whose own token is void too is about to settle with the rest.
			void := p != nil && p.Holder != 0 && r.Voids(p.Party, p.Issued)
			if void && (r.Party != "" || !r.Voids("", e.place.own.Issued)) {
				e.putOut(now, p)
			}
		}
	}
}

func (e *Endpoint) putOut(now time.Duration, p *peer) {
	p.account.Close(now)
	e.close(now, p)
	e.unseat(now, p, false)
}
