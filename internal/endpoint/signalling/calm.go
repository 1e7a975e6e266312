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
// happens again before the next digest it watches, as any other party does.

const (
	// coverFor leaves a handshake and a request their time, in the 2 s within which a removal must take effect.
	coverFor = 1400 * time.Millisecond
	// A party begins to ask early enough for spareTries more, which are between leastTryGap and mostTryGap apart.
	spareTries              = 2
	leastTryGap, mostTryGap = 150 * time.Millisecond, 400 * time.Millisecond
	// lapsedTryGap is for one that has lost its cover, and relies on the coordinators meanwhile.
	lapsedTryGap = 700 * time.Millisecond
	// A Hello that is only for a lapse, and has failed, waits twice as long as it has so far, within these, and up to as long again.
	leastLapseRetry, mostLapseRetry = 2 * time.Second, 15 * time.Second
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
	// steady says that it has not lapsed since its last digest. It last did at lapsedAt.
	steady, watching bool
	lapsedAt         time.Duration
	// lapse is the last Hello that was for that. unanswered says that neither a Welcome nor a digest has followed it.
	lapse      meet.Lapse
	unanswered bool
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
func (c *CheckIns) Calm() bool {
	return c.cover.offered() && !c.cover.watching
}

// Lapse is the Hello's.
func (c *CheckIns) Lapse() meet.Lapse { return c.cover.lapse }

// Welcomed takes a Welcome that tells of the party's place, once its removals have taken effect.
func (c *CheckIns) Welcomed(now time.Duration, w meet.Welcome) {
	k, terms := &c.cover, w.Calm
	answersLapse := k.unanswered && w.Answers >= k.lapse.Version
	if terms.DateUs == 0 {
		if answersLapse { // that coordinator signs no digests
			k.watching = true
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
		k.ahead, k.newest, k.unanswered = ahead, 0, false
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
	if k := &c.cover; !k.unanswered && !k.watching {
		c.Ask()
		k.watching, k.steady = !k.steady, false
		k.lapsedAt, k.lapse, k.unanswered = now, meet.Lapse{Version: c.Version}, true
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
	if k.steady, k.watching = true, false; now < k.refreshAt() {
		k.tries = 0
	}
	if k.unanswered && now < k.lapsedAt+excusedWithin {
		k.lapse.Excused, k.owed = true, true
	} else if k.unanswered {
		c.AskSoon(now)
	}
	k.unanswered = false
}

// skipsCheckIn reports whether a Hello could tell the party nothing new.
func (k *cover) skipsCheckIn(now time.Duration) bool {
	current := k.era == k.terms.Era && now < k.until
	return current && k.digested(now) && !k.owed
}

// excuse stops asking for what a digest has told. After an outage, the parties that are still asking would be a herd.
func (g *Greeter) excuse(l meet.Lapse) {
	if l.Excused && g.told+1 == l.Version {
		g.told, g.hedging, g.engaged = l.Version, false, 1
		g.order[0].has = max(g.order[0].has, l.Version)
	}
}

// onlyLapsed reports whether the party has nothing to say but that its digests have stopped.
// If the coordinators have gone, a digest will tell of their return, at no cost to them.
func (g *Greeter) onlyLapsed() bool {
	return g.last.version == g.last.lapse.Version && g.told+1 == g.last.version
}

func (g *Greeter) lapseRetry(now time.Duration) time.Duration {
	wait := min(max(2*(now-g.unansweredAt), leastLapseRetry), mostLapseRetry)
	return now + wait + upTo(g.config.Rand, wait)
}

// hedgeLapse asks the next coordinator at once only if the last has answered, and knows too little. A restart stops everyone's
// digests together, and a browser goes on with a connection that the page has given up, so each hedge would be a herd of handshakes.
func (t turn) hedgeLapse() {
	if t.unansweredAt == t.now {
		t.lapseHedgeAt = t.lapseRetry(t.now)
	}
	if t.engaged < len(t.order) && (t.order[t.engaged-1].has >= t.last.version || t.reached(t.lapseHedgeAt)) {
		t.engaged, t.lapseHedgeAt = t.engaged+1, t.lapseRetry(t.now)
		t.reached(t.lapseHedgeAt)
	}
}

// Calm reports that digests take the place of every watch.
func (g *Greeter) Calm() bool { return g.calm && !g.Lapsed() }

// Lapsed reports that they have stopped, and that no coordinator has answered since. A watch by UDP needs no handshake, and may be sooner.
func (g *Greeter) Lapsed() bool { return g.told < g.last.lapse.Version && !g.last.lapse.Excused }
