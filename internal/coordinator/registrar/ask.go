package registrar

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
)

const (
	// joinHold is how long a Hello waits for a place before it is answered as Pending. leaveHold is the most that the log adds to a hang-up.
	joinHold, leaveHold = 2 * time.Second, 250 * time.Millisecond
	// proposeAgain is within roster.AskFor, and longer than a commit takes.
	proposeAgain = time.Second
	// behindFor is how long a registrar waits for the log to bring a place that it has been shown, before it takes that to be lost.
	behindFor = 300 * time.Millisecond
	// leaveFor is how long a leave, or a place that has been shown, is proposed for. After that a report, a roll or a check-in does as well.
	leaveFor = time.Minute
	// mostAskers wait for one call, and mostAsking for all.
	mostAskers, mostAsking = 8, 100_000
)

// An asker is a Hello that waits for the log: to join, or to leave.
type asker struct {
	call  *call
	who   Caller
	stay  roster.Stay
	hello meet.Hello
	shown *roster.Place
	// It is next proposed at due, and given up on after until.
	due, until time.Duration
	done       bool
}

// ask returns what a Hello needs of the log, and how long to hold it for that.
func (d *Registrar) ask(now time.Duration, c *call, who Caller, h meet.Hello, shown *roster.Place) (_ []roster.Entry, hold time.Duration) {
	n := &asker{call: c, who: who, stay: who.stay(h), hello: h, shown: shown, until: now + joinHold}
	placed := c.member(n.stay) != nil
	switch {
	case d.settled(n):
		if !placed && d.refusal(c, who, h) == "" && (h.Wait || !h.Left) {
			hold = joinHold // nothing will come, and it may ask again at once
		}
		return nil, hold
	case h.Left:
		n.until, hold = now+leaveFor, leaveHold
	case placed && len(d.asking) >= mostAsking:
		return nil, 0
	case placed:
		n.due, n.until = now+behindFor, now+leaveFor
	case shown == nil && d.predecessor(now, who, h) > h.Replaces:
		return nil, 0
	default:
		hold = joinHold
	}
	a := d.enlist(n)
	return d.propose(now, a), hold
}

// enlist returns the one record of a stay that waits.
func (d *Registrar) enlist(n *asker) *asker {
	c := n.call
	if i := slices.IndexFunc(c.askers, func(a *asker) bool { return a.stay == n.stay }); i >= 0 {
		a := c.askers[i]
		if a.hello.Left || !n.hello.Left && n.hello.Note.Version < a.hello.Note.Version {
			return a
		}
		if n.hello.Left == a.hello.Left && n.hello.Replaces == a.hello.Replaces {
			n.due = a.due
		}
		*a = *n
		return a
	}
	if len(c.askers) >= mostAskers { // no token crowds out a newer one
		c.dismiss(slices.MinFunc(c.askers, func(a, b *asker) int { return cmp.Compare(a.who.Issued, b.who.Issued) }))
	}
	c.askers, d.asking = append(c.askers, n), append(d.asking, n)
	return n
}

func (c *call) dismiss(a *asker) {
	a.done = true
	if c.askers = slices.DeleteFunc(c.askers, func(o *asker) bool { return o == a }); len(c.askers) == 0 {
		c.askers = nil
	}
}

// settled reports whether the roster has all that an asker wants, or never will.
func (d *Registrar) settled(a *asker) bool {
	if end, _ := d.roster.Ended(a.who.Call, a.stay); end.Final || d.Removed(a.who) != "" || misfits(a.who, a.hello) {
		return true
	}
	m := d.roster.Call(a.who.Call).Member(a.stay)
	if takenForOlder := m != nil && !m.KnowsExtra && knowsExtra(a.hello); takenForOlder && d.roster.TakesExtra(a.who.Call) {
		return false
	}
	return !a.hello.Left && m != nil && (a.shown == nil || a.shown.Version <= m.Version)
}

// propose returns an asker's entry, if that is due.
func (d *Registrar) propose(now time.Duration, a *asker) []roster.Entry {
	who, h := a.who, a.hello
	if now < a.due {
		return nil
	} else if h.Left {
		l := &roster.Leave{Call: who.Call, Stay: a.stay, Why: roster.HungUp}
		if m := a.call.member(a.stay); a.shown == nil && (m == nil || !m.came) {
			l.Claim = roster.Withdrawn
		} else if a.shown != nil && a.shown.Version < d.roster.Founded {
			l.Lost = &roster.Lost{Party: who.Party, Issued: seconds(who.Issued), Returns: a.shown.Returns}
		}
		a.due = now + proposeAgain
		return []roster.Entry{{Leave: l}}
	}
	j := &roster.Join{Call: who.Call, Badge: who.certificate(h), Number: h.Stay, Prefer: h.Prefer, Shown: a.shown, Replaces: time.Duration(h.Replaces)}
	if m := d.roster.Call(who.Call).Named(who.Party); m != nil && a.shown == nil {
		j.TakesOver = m.Holder != a.stay.Holder && d.takesOver(now, who, m)
	}
	j.NoPicture, j.KnowsExtra = who.Profile.NoPicture, knowsExtra(h)
	if j.Offer = a.shown == nil; j.Offer && (d.Defers(now, who, h) != nil || d.awaitsTakeovers(now, who)) {
		return nil
	} else if a.shown != nil {
		j.Returns = a.shown.Returns + 1
	}
	if end, ended := d.roster.Ended(who.Call, a.stay); ended {
		j.Returns = max(j.Returns, end.Returns+1)
	}
	j.Returns = d.roster.NextReturns(j)
	if m := a.call.find(func(m *member) bool { return m.Version == j.Replaces }); j.Replaces != 0 {
		j.Unclaimed = m == nil || !m.came
	}
	j.Idle = d.roster.Doubts(who.Call) && a.shown == nil && d.relays.census.idle(d.seats(who.Call))
	a.due = now + proposeAgain
	return []roster.Entry{{Join: j}}
}

// Defers returns why a new stay cannot be given a place yet even with a majority, if it cannot.
func (d *Registrar) Defers(now time.Duration, who Caller, h meet.Hello) error {
	return cmp.Or(d.roster.Defers(who.certificate(h), false), d.Counting(now), d.defersExtra(now, who))
}

// answer wakes the askers of a call whose entries have been applied.
func (d *Registrar) answer(now time.Duration, c *call) {
	for _, a := range slices.Clone(c.askers) {
		m := c.member(a.stay)
		if !d.settled(a) && (a.shown != nil || a.hello.Left || d.predecessor(now, a.who, a.hello) <= a.hello.Replaces) {
			continue
		}
		if c.dismiss(a); m != nil && m.heard == 0 {
			d.take(now, c, m, a.hello, a.shown)
		}
		if m == nil || !m.waiting {
			c.woken = append(c.woken, a.who.Party)
		}
	}
}

// refusal returns why a stay whose token is good will never have a place again, if that is so and it should be told.
func (d *Registrar) refusal(c *call, who Caller, h meet.Hello) meet.Refusal {
	switch end, _ := d.roster.Ended(who.Call, who.stay(h)); {
	case h.Left:
		if shown := claimed(d.config.Secret, who, h); shown != nil && c.slots[shown.Slot] != nil && c.slots[shown.Slot].Stay() != who.stay(h) {
			return meet.Replaced // it only lingers, and its slot is in use
		}
	case misfits(who, h):
		return meet.TooOld
	case !end.Final:
	case end.Why == roster.Outdated:
		return meet.TooOld
	case end.Why == roster.OlderParty:
		return meet.OlderParty
	case end.Why == roster.Full:
		return meet.Full
	case end.Why == roster.InUse && h.Place == nil:
		return meet.InUse
	case end.Why == roster.InUse, end.Why == roster.Replaced:
		return meet.Replaced
	case end.Why == roster.Filed && !h.Leaving:
		return meet.Filed
	}
	return ""
}
