package endpoint

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
)

// mistrustEvery is how often a badge that we do not trust has the coordinators asked again. After mistrustFor, the application is told.
const mistrustEvery, mistrustFor = 2 * time.Second, 5 * time.Second

// A trust is what the coordinators say of the badges that they have signed. A badge lasts as long as its token,
// but the key that signed the token may have been taken out since, or the party removed by a removal that they have lost.
type trust struct {
	// signers are those that any coordinator has named in answer to the Hello of this version. One may have old keys.
	signers []string
	version uint64
	// revoked are the keys that any coordinator has said were taken out.
	revoked []string
	// doubts holds until some coordinator is sure of its removals.
	doubts int64
	sure   bool
	// first is the version of our first place, and earlier are those from before it that were still in the call.
	first   meet.Version
	earlier []meet.Version
	// over has the places whose stays have ended, with when we were told.
	over map[meet.Version]time.Duration
	// since is when we began to be shown badges that we do not trust, and askAt is the soonest that we ask again.
	since, askAt time.Duration
}

func (t *trust) take(w meet.Welcome) {
	if len(w.Signers) == 0 {
		return
	}
	if w.Answers > t.version {
		t.signers, t.version = nil, w.Answers
	}
	for _, s := range w.Signers {
		if w.Answers == t.version && !slices.Contains(t.signers, s) {
			t.signers = append(t.signers, s)
		}
	}
	t.doubts, t.sure = max(t.doubts, w.Doubts), t.sure || w.Doubts == 0
}

// dropped is in over for a stay that talked on. A stay has partingFor to say goodbye first, and mostOver are remembered.
const dropped, mostOver = -1, 64

// list takes what a Welcome says of the other places.
func (t *trust) list(now time.Duration, w meet.Welcome) {
	for _, v := range w.Earlier {
		if v < t.first && !slices.Contains(t.earlier, v) {
			t.earlier = append(t.earlier, v)
		}
	}
	for _, v := range w.Over {
		if t.over == nil || len(t.over) >= mostOver {
			t.over = map[meet.Version]time.Duration{}
		}
		if _, told := t.over[v]; !told {
			t.over[v] = now
		}
	}
}

// dropOver puts out a peer that is still heard, with no goodbye, though it has said that it left or has filed its report.
func (e *Endpoint) dropOver(now time.Duration, p *peer) {
	if told, over := e.place.trust.over[p.Granted]; over && p.heardAt > told+partingFor {
		e.place.trust.over[p.Granted] = dropped
		e.putOut(now, p)
	}
}

// listed reports whether a badge is of a place that was in the call when we joined, or came later. We are told of no removal from before then.
func (t *trust) listed(b meet.Badge) bool {
	return b.Granted > t.first || slices.Contains(t.earlier, b.Granted)
}

// allows reports whether a badge's wearer may meet anyone for the first time.
func (t *trust) allows(b meet.Badge) bool {
	return (t.signers == nil || slices.Contains(t.signers, b.Signer)) && (t.sure || b.Issued >= t.doubts)
}

// trusts reports whether a run may be met, as far as the keys and the removals behind our badges go.
func (e *Endpoint) trusts(r *run, b meet.Badge) bool {
	t := &e.place.trust
	return t.listed(b) && t.allows(b) && t.allows(e.place.own) || e.hasMet(r, b)
}

// takeRevoked puts out the parties whose tokens were signed by keys that have been taken out, this one among them.
func (e *Endpoint) takeRevoked(now time.Duration, keys []string) {
	t := &e.place.trust
	for _, key := range keys {
		if !slices.Contains(t.revoked, key) {
			t.revoked = append(t.revoked, key)
		}
	}
	for _, was := range e.former {
		if t.revokes(was.Badge) {
			e.unlist(now, was)
		}
	}
	for _, p := range e.peers {
		if p != nil && t.revokes(p.Badge) {
			e.notes.read[p.slot].Key = nil
			e.close(now, p)
			e.unseat(now, p, false)
		}
	}
	if t.revokes(e.place.own) {
		e.refuse(now, meet.Removed)
	}
}

// Met returns the keys that this party's badge and its peers' name, for a Hello's Met.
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

func (t *trust) revokes(b meet.Badge) bool { return slices.Contains(t.revoked, b.Signer) }

// mistrust asks whether what we know is out of date: the key may be a new one, or the place one that a lost roster has just regained.
func (e *Endpoint) mistrust(now time.Duration, b meet.Badge) {
	if t := &e.place.trust; now >= t.askAt {
		if t.askAt == 0 || now >= t.askAt+mistrustFor {
			t.since = now
		} else if now >= t.since+mistrustFor && t.listed(b) {
			e.tellApart(now, meet.Outdated)
		}
		t.askAt = now + mistrustEvery
		e.notes.askAll()
	}
}
