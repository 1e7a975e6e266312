package signalling

import (
	"cmp"
	"time"

	"github.com/harborline/harborline/internal/protocol/digest"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A party is covered while it has the coordinators' recent word that its call has no removal which it lacks. A Welcome is such a word, and so is
// a digest from any relay. A covered party neither watches nor checks in. One whose cover runs out says Hello, and if that
// happens again it watches as any other party does, until the digests have long been steady.

const (
	// coverFor leaves a handshake and a request their time, in the 2 s within which a removal must take effect.
	coverFor = 1400 * time.Millisecond
	// A party begins to ask early enough for spareTries more, which are between leastTryGap and mostTryGap apart.
	spareTries              = 2
	leastTryGap, mostTryGap = 150 * time.Millisecond, 400 * time.Millisecond
	// lapsedTryGap is for one that has lost its cover, and relies on the coordinators meanwhile.
	lapsedTryGap = 700 * time.Millisecond
	// steadyFor without a lapse ends a watch, whose handshake a bad link would otherwise pay again and again.
	steadyFor = meet.MaxWait
	// excusedWithin is well inside the minute for which a digest lists a removal. After a shorter lapse, a digest does as well as a Welcome.
	excusedWithin = 45 * time.Second
)

// A cover is part of CheckIns. Its zero value is that of a party that has been offered none.
type cover struct {
	terms meet.Calm
	// until is when the terms' ForS ends.
	until time.Duration
	// ahead is how far the cell's clock is known to be ahead of ours. A relay can only make it seem less, so the most is kept.
	ahead time.Duration
	// dated is when the newest word was given. newest is the date of the last digest that was checked, and era is its era.
	dated, newest time.Duration
	era           uint32
	// steady says that it has not lapsed since its last digest. It last did at lapsedAt, and it watches before watchUntil.
	steady               bool
	lapsedAt, watchUntil time.Duration
	// lapse has the versions that were only for that. excuse is the same, once they need no answer.
	lapse, excuse meet.Excuse
	// owed says that the next check-in must not be skipped.
	owed bool
	// asked is the greatest version in a digest that has drawn a Hello.
	asked meet.Version

	// tries counts the requests since a digest last gave enough time. unread are those whose answers may yet be checked.
	tries, unread int
	triedAt, rtt  time.Duration
	// signAt is when to show the sign of life, and signing says that the last request did.
	signAt  time.Duration
	signing bool
}

func (k *cover) offered() bool                 { return k.terms.DateUs != 0 }
func (k *cover) covers(now time.Duration) bool { return k.offered() && now < k.dated+coverFor }
func (k *cover) tryGap() time.Duration         { return min(max(k.rtt, leastTryGap), mostTryGap) }
func (k *cover) refreshAt() time.Duration {
	return k.dated + coverFor - k.rtt - (2*spareTries+1)*k.tryGap()/2
}
func (k *cover) digested(now time.Duration) bool { return k.steady && k.covers(now) }

// Calm reports whether the party can do without a watch. One that has lapsed waits for its Hello's answer first.
func (c *CheckIns) Calm(now time.Duration) bool {
	return c.cover.offered() && now >= c.cover.watchUntil
}

// Excuse is the Hello's.
func (c *CheckIns) Excuse() meet.Excuse { return c.cover.excuse }

// Welcomed takes a Welcome that tells of the party's place, once its removals have taken effect.
func (c *CheckIns) Welcomed(now time.Duration, w meet.Welcome) {
	k, terms := &c.cover, w.Calm
	answersLapse := k.lapse.To != 0 && w.Answers >= k.lapse.To
	if terms.DateUs == 0 {
		if answersLapse { // that coordinator signs no digests
			k.lapse, k.watchUntil = meet.Excuse{}, never
		}
		return
	}
	ahead := time.Duration(terms.DateUs)*time.Microsecond - now
	if !k.offered() {
		k.ahead, k.era, k.steady, k.signAt = ahead, terms.Era, true, now+meet.FirstSign
	} else if terms.Era == k.terms.Era {
		terms.Knows = max(terms.Knows, k.terms.Knows)
	}
	if answersLapse { // which a clock's drift or step may have caused
		k.ahead, k.newest, k.lapse = ahead, 0, meet.Excuse{}
	}
	k.ahead = max(k.ahead, ahead)
	k.dated = max(k.dated, now+ahead-k.ahead)
	k.terms, k.until, k.owed = terms, now+time.Duration(terms.ForS)*time.Second, false
}

// FetchDigest has ask send a request if one is due, and returns when to call it again. ask returns the round trip, or 0 if it had no relay.
func (c *CheckIns) FetchDigest(now time.Duration, ask func(try int, m wire.DigestAsk) time.Duration) (next time.Duration) {
	k := &c.cover
	if !k.offered() {
		return never
	}
	if now >= k.tryAt(now) {
		m := wire.DigestAsk{Cell: k.terms.Cell}
		if k.signing = now >= k.signAt; k.signing {
			m.Sign = k.terms.Sign
		}
		k.tries, k.triedAt, k.unread = k.tries+1, now, min(k.unread, spareTries)+1
		k.rtt = cmp.Or(ask(k.tries-1, m), k.rtt)
	}
	if k.covers(now) {
		return min(k.tryAt(now), k.dated+coverFor)
	}
	c.lapsed(now)
	return k.tryAt(now)
}

// tryAt is when the next request is due.
func (k *cover) tryAt(now time.Duration) time.Duration {
	if !k.digested(now) {
		return k.triedAt + lapsedTryGap
	}
	return max(k.refreshAt(), k.triedAt+k.tryGap())
}

// lapsed is told whenever the party is not covered.
func (c *CheckIns) lapsed(now time.Duration) {
	k := &c.cover
	if k.lapse.To != 0 || k.watchUntil == never {
		return
	}
	watching := now < k.watchUntil
	if again := k.lapsedAt != 0 && now < k.lapsedAt+steadyFor; again || watching || !k.steady {
		k.watchUntil = never
	}
	if k.steady, k.lapsedAt = false, now; !watching { // a watch would have been answered
		k.lapse = meet.Excuse{From: c.Version, To: c.Version + 1}
		c.Ask()
	}
}

// TakeDigest takes a slice that a relay has sent. It checks no more signatures than it has sent requests.
func (c *CheckIns) TakeDigest(now time.Duration, signer []byte, seat uint32, slice []byte) {
	k := &c.cover
	if head, ok := digest.Peek(slice); !ok || k.unread == 0 || head.Date <= k.newest {
		return
	}
	k.unread--
	head, version, ok := digest.Read(signer, k.terms.Cell, seat, slice)
	if !ok {
		return
	}
	if k.newest, k.era, k.ahead = head.Date, head.Era, max(k.ahead, head.Date-now); k.signing {
		k.signAt, k.signing = now+meet.SignEvery, false
	}
	// One history's versions say nothing of another's.
	if listed := meet.Version(version); listed > k.terms.Knows || listed != 0 && head.Era != k.terms.Era {
		if listed != k.asked && now >= c.notifiedAt+coverFor/2 { // or a Notice has drawn the Hello
			c.Ask()
		}
		k.asked = listed
		return
	}
	if k.dated = max(k.dated, head.Date-k.ahead); now >= head.Date-k.ahead+coverFor {
		return
	}
	if k.steady = true; now < k.refreshAt() {
		k.tries = 0
	}
	if k.lapse.To != 0 && now < k.lapsedAt+excusedWithin {
		k.excuse, k.lapse, k.owed = k.lapse, meet.Excuse{}, true
	}
	if k.watchUntil == never {
		k.watchUntil = now + steadyFor
	}
}

// skipsCheckIn reports whether a Hello could tell the party nothing new.
func (k *cover) skipsCheckIn(now time.Duration) bool {
	current := k.era == k.terms.Era && now < k.until
	return current && k.digested(now) && !k.owed
}
