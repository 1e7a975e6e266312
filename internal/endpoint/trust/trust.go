// Package trust decides whom a party may meet, from what the coordinators have said of removals, keys and places.
package trust

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
)

// mistrustEvery is how often a certificate that we do not trust has the coordinators asked again. After mistrustFor, the application is told.
const mistrustEvery, mistrustFor = 2 * time.Second, 5 * time.Second

// A Trust is what the coordinators say of the certificates that they have signed. A certificate lasts as long as its token,
// but the key that signed the token may have been taken out since, or the party removed by a removal that they have lost.
type Trust struct {
	removals []meet.Removal
	// sums are the last few that stand for removals which we have, newest first.
	sums []uint64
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
	// returned are the last few later places that are of our visit, though their keys are retired.
	returned []meet.Version
	// over has the places whose stays have ended, with when we were told.
	over map[meet.Version]time.Duration
	// since is when we began to be shown certificates that we do not trust, and askAt is the soonest that we ask again.
	since, askAt time.Duration
}

// TakeKeys takes what a Welcome says of the keys that are trusted.
func (t *Trust) TakeKeys(w meet.Welcome) {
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

// dropped is in over for a stay that talked on. A stay has a while to say goodbye first, and mostOver are remembered.
const dropped, mostOver = -1, 64

// List takes what a Welcome says of the other places.
func (t *Trust) List(now time.Duration, w meet.Welcome) {
	for _, v := range w.Earlier {
		if v < t.first && !slices.Contains(t.earlier, v) {
			t.earlier = append(t.earlier, v)
		}
	}
	for _, v := range w.Returned {
		if !slices.Contains(t.returned, v) {
			t.returned = append(t.returned[max(len(t.returned)+1-mostOver, 0):], v)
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

// listed reports whether a certificate is of a place that was in the call when we joined, or came later. We are told of no removal from before then.
func (t *Trust) listed(b meet.Certificate) bool {
	return b.Granted > t.first || slices.Contains(t.earlier, b.Granted)
}

func (t *Trust) signs(b meet.Certificate) bool {
	return t.signers == nil || slices.Contains(t.signers, b.Signer)
}

// Placed takes the version of a grant.
func (t *Trust) Placed(v meet.Version) { t.first = cmp.Or(t.first, v) }

// Allows reports whether the wearers of two certificates may meet for the first time. One is our own.
func (t *Trust) Allows(own, b meet.Certificate) bool {
	undoubted := t.sure || min(own.Issued, b.Issued) >= t.doubts
	return undoubted && t.listed(b) && t.keysAllow(own, b)
}

// keysAllow lets a newcomer whose key is good vouch for an earlier party of its visit, whose key has since been retired.
// The roster lists nobody whose key was taken out.
func (t *Trust) keysAllow(own, b meet.Certificate) bool {
	second := func(v meet.Version) int64 { return int64(time.Duration(v) / time.Second) }
	switch {
	case !t.signs(own):
		return t.signs(b) && t.first < b.Granted && b.Continues(own, second(t.first))
	case t.signs(b), slices.Contains(t.returned, b.Granted):
		return true
	}
	return slices.Contains(t.earlier, b.Granted) && own.Continues(b, second(b.Granted))
}

// Doubt takes a certificate that was not allowed. What we know may be out of date: the key may be a new one, or the place one that
// a lost roster has just regained. So it reports whether to ask the coordinators, and whether it is time to tell the application.
func (t *Trust) Doubt(now time.Duration, b meet.Certificate) (ask, tell bool) {
	if now < t.askAt {
		return false, false
	}
	if t.askAt == 0 || now >= t.askAt+mistrustFor {
		t.since = now
	}
	t.askAt = now + mistrustEvery
	return true, now >= t.since+mistrustFor && t.listed(b)
}

// Drop bars a place if we were told before some time that its stay had ended, and reports whether that is so.
func (t *Trust) Drop(v meet.Version, before time.Duration) bool {
	told, over := t.over[v]
	if over = over && told < before; over {
		t.over[v] = dropped
	}
	return over
}
