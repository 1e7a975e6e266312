package endpoint

import (
	"cmp"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/ledger"
)

// A note's age is only a coordinator's word, so no confirmed ledger rests on it. Where packets have not shown when a peer dialled
// or hung up, the two answer each other's notes. Each answer was written between its question and now, and the quickest each way bound the others.

// quickly allows a round trip of notes between two satellite links. A ledger may reach that far beyond the time that it is for, and never falls short.
const quickly = 1500 * time.Millisecond

// A correspondence is what notes have shown of a peer.
type correspondence struct {
	// only says that it was accepted on a note, when both had hung up. Nothing of it plays.
	only bool
	// Its newest note was written at writtenAt by its clock, and first read at readAt by ours.
	writtenAt, readAt time.Duration
	// last is when the newest that had a tally for us was written.
	last dating
	// ours and theirs are the postscripts that say Placed.
	ours, theirs body.Postscript
	// leftAt and notBefore place its hang-up by a note's age, for want of anything better.
	leftAt, notBefore time.Duration
}

// A dating says that when a peer's clock read at, and had leapt so far in all, ours read between from and by. from is 0 if nothing says.
type dating struct{ at, leapt, from, by time.Duration }

// dateNote finds when a note was written, by its echo, by the notes before it, by any packets, and, if those are too slow, by true time where both know it.
func (e *Endpoint) dateNote(now, at time.Duration, p *peer, ps body.Postscript) dating {
	d, last := dating{at: at, leapt: ps.Leapt, by: now}, p.notes.last
	if ps.Echo > e.timing.leapt && ps.Echo <= now {
		d.from = ps.Echo
	}
	if at >= last.at && d.leapt == last.leapt && last.from > e.timing.leapt {
		d.from, d.by = max(d.from, last.from+slowest(at-last.at)), min(d.by, last.by+fastest(at-last.at))
	}
	if most, known := p.run.lead.Most(now); known && d.leapt == 0 && e.timing.leapt == 0 {
		d.from = max(d.from, at-most)
		if by, known := p.run.lead.Latest(at); known {
			d.by = min(d.by, by)
		}
	}
	if ours, known := e.timing.local.Offset(now); known && ps.Timed && d.from != 0 && d.by-d.from > quickly {
		// It was written so long ago. Clocks that put that outside what is proved are wrong.
		least, most := now+ours.Least-at-ps.Offset.Most-2*body.Tick, now+ours.Most-at-ps.Offset.Least+2*body.Tick
		if from, by := max(d.from, now-fastest(most)), min(d.by, now-slowest(least)); from <= by {
			d.from, d.by = from, by
		}
	}
	if at >= last.at {
		p.notes.last = d
	}
	return d
}

// asks reports whether our account with a peer waits for a quick answer.
func (p *peer) asks() bool {
	c := &p.notes
	return !p.closed && (c.only && !(c.ours.Placed && c.theirs.Placed) || c.leftAt != 0 && p.account.LeftAt == 0 || p.provisional && !c.theirs.Placed)
}

func (e *Endpoint) postscript(p *peer) body.Postscript {
	c := &p.notes
	ps := c.ours
	ps.Offset, ps.Timed = e.timing.local.Offset(e.port.now)
	if ps.Asks, ps.Leapt = p.asks(), e.leaptBy(); c.writtenAt != 0 {
		ps.Echo = c.writtenAt + slowest(e.port.now-max(c.readAt, e.timing.leapt))
	}
	return ps
}

// leaptBy is how far our clock has leapt in all.
func (e *Endpoint) leaptBy() time.Duration { return e.timing.leaps.total + e.ending.leapt }

// slowest and fastest are what another clock shows of a time that ours has measured: either may gain a thousandth on the other.
func slowest(d time.Duration) time.Duration { return d - d/1000 }
func fastest(d time.Duration) time.Duration { return d + d/1000 }

// hearByNote takes a tally from a note that was written at the given time of the peer's, and by sealedBy if its age is true.
func (e *Endpoint) hearByNote(now, at, sealedBy time.Duration, p *peer, t body.Tally, ps body.Postscript) {
	if !e.hear(now, p, t) {
		return
	}
	c, a := &p.notes, &p.account
	if ps.Placed && !c.theirs.Placed {
		if c.theirs = ps; p.provisional && !c.only && (ps.Sure || !e.metLate(p)) { // the path did not last for it to say so
			e.owe(now, p, ps.From, ps.Sure)
		}
	}
	written := e.dateNote(now, at, p, ps)
	quick := written.from != 0 && written.by-written.from <= quickly
	if quick && !c.ours.Placed && (t.Leaving || !c.only) {
		e.placeByNote(p, t, written)
	}
	switch {
	case c.only || !t.Leaving:
	case quick:
		p.heardLeave(t, written.by)
	case p.leftOnRecord(t):
		p.heardLeave(t, now)
	case c.leftAt == 0:
		c.notBefore, c.leftAt = p.leave(t, sealedBy)
	}
	if at > c.writtenAt && a.Closed && (ps.Asks || p.asks()) {
		// In a group, notes that are all answered at once leave no request waiting at a coordinator, and so none comes quickly.
		due := now
		if written.from != 0 && !quick {
			due += time.Duration(e.c.Rand.Int64N(int64(2 * quickly)))
		}
		e.notes.answerAt = min(cmp.Or(e.notes.answerAt, never), due)
		e.notes.answer(now)
	}
}

// answer writes the note again if a peer's is due an answer, and returns when one next is.
func (n *notes) answer(now time.Duration) (next time.Duration) {
	if n.answerAt != 0 && now >= n.answerAt {
		n.answerAt, n.written = 0, true
		n.changes++
	}
	return cmp.Or(n.answerAt, never)
}

// placeByNote finds in our own history when a peer dialled, and when it hung up if notes are all that we have.
func (e *Endpoint) placeByNote(p *peer, t body.Tally, written dating) {
	// before returns the range of our clock at a moment before the note was written, of which so much was leaps.
	before := func(ago, leapt time.Duration) (from, by time.Duration, sure bool) {
		from, by = written.from-fastest(ago), written.by-slowest(ago-leapt)
		if from < e.timing.leapt {
			from, leapt = from-e.leaptBy(), leapt+e.leaptBy()
		}
		return from, by, leapt == 0 || by <= 0 || e.ending.hungUp && from >= e.ending.at
	}
	c, a := &p.notes, &p.account
	dialled, latest, sure := before(written.at, written.leapt)
	if !sure {
		dialled = latest
	}
	c.ours = body.Postscript{Placed: true, Sure: sure, From: e.afterEarlierStays(p, e.captured.Before(dialled, e.sender.Captured()))}
	if c.only {
		from, by, sure := before(written.at-t.At, t.Leaps.Since)
		if a.LeftAt, a.NotBefore = max(by, 1), from; sure {
			a.NotBefore = a.LeftAt
		}
	}
}

// ruleByNote calls lost all that a peer which we never met says that we are owed. If it cannot tell, the ledger stays unconfirmed.
func (e *Endpoint) ruleByNote(now time.Duration, p *peer) {
	a, ps := &p.account, p.notes.theirs
	if a.Mine.Ruled || !a.Theirs.Informed || !ps.Placed {
		return
	}
	for kind, n := range p.ruledTo {
		ps.From[kind] = max(ps.From[kind], n)
	}
	if !ps.Sure || a.Theirs.Unsure || !e.restart(now, p, ps.From) {
		a.Rule(body.Counts{}, body.Counts{}, body.Counts{})
		return
	}
	p.receiver.Close(now, a.Theirs.Captured)
	a.Rule(p.receiver.Counts())
}

// restart gives a peer a receiver that starts at first, if its tally can have reached so far from there.
func (e *Endpoint) restart(now time.Duration, p *peer, first body.Counts) bool {
	r := e.newReceiver(now, p.Party, p.stay, first, p.run)
	for kind, n := range p.account.Theirs.Captured {
		if !r.Plausible(now, event.Stream(kind), n) {
			return false
		}
	}
	p.receiver = r
	return true
}

// onTrust returns an account that is being given up, cut by a note's age if nothing else placed the peer's hang-up.
// That goes only into an unconfirmed ledger, which the coordinators settle anyway.
func (e *Endpoint) onTrust(p *peer) *ledger.Account {
	a := p.account
	if a.LeftAt == 0 {
		a.NotBefore, a.LeftAt = p.notes.notBefore, p.notes.leftAt
		a.Cut(&e.captured)
	}
	return &a
}
