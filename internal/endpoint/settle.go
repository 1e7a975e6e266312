package endpoint

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/ledger"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// Our whole count is repeated until the peer is content, so a lost one needs no repair.
	// The repeats slow down, since the first may only be waiting in a queue that the rest would feed.
	tallyEvery, tallyAtLeast = 100 * time.Millisecond, time.Second
	// grace is how long after hearing that a peer has left we go on counting frames for it.
	// When all hang up together, a party that runs late still counts its last ones.
	grace = 500 * time.Millisecond
	// A party that closed within leftWith of another left with it. Any later, and its last frames were owed to nobody.
	leftWith = time.Second
	// noteAfter is how long settling tries the media paths alone before it asks the coordinators too.
	noteAfter = 1500 * time.Millisecond
	// settleFor outlasts any outage in the recorded traces several times over, and leaves time to submit the report.
	// It counts from the peer's last answer: behind a deep queue, answers keep coming but are many seconds old.
	settleFor, settleAtMost = 18 * time.Second, time.Minute
	// A peer that has been silent for vanished is given only linger more.
	vanished = 5 * time.Minute
	// linger is how long a settled party stays for a peer that may have missed its last word.
	linger = 400 * time.Millisecond
	// mostStays, of four ledgers each, fit in report.MaxSize. A peer that keeps
	// rejoining pushes out the oldest, and so cannot have our report refused.
	mostStays = 40
)

// ending is the end of a call, in order: hung up, reported, left.
type ending struct {
	hungUp, reported, left bool
	impatient              bool
	at                     time.Duration
	ranAt                  time.Duration // when we were last driven
	deliverBy              time.Duration // unless it is 0, when to stop waiting for messages to be taken
	contentAt              time.Duration
	assumed                bool
	report                 report.Report
}

// hear takes a peer's tally, which says that one of us is leaving.
func (e *Endpoint) hear(now time.Duration, p *peer, t body.Tally) {
	for kind, n := range t.Captured {
		if t.For != uint32(e.run) || !p.receiver.Plausible(now, event.Kind(kind), n) {
			return
		}
	}
	lead, before := p.run.lead, p.account
	if most, known := lead.Most(now); known && before.Closed && e.ending.hungUp && !before.TheyClosed && !t.Ruled && t.At-most > before.ClosedAt+leftWith/2 {
		p.tallyAt = min(p.tallyAt, max(now, p.talliedAt+tallyEvery))
		return // it counts frames from after we left. When it hears us it will rule, and may take them out
	}
	if t.Leaving && !before.TheyClosed && !p.closed && lead.Heard() {
		e.cut(now, p, t.At)
	}
	if p.account.Hear(now, t); p.account != before {
		p.tallyAt = min(p.tallyAt, now)
	} else if !t.Content || t.Leaving && !e.ending.hungUp {
		// One that leaves repeats itself until it hears that we are content. A copy comes by each path, and one answer serves them all.
		p.tallyAt = min(p.tallyAt, max(now, p.talliedAt+tallyEvery))
	}
	if !before.TheyClosed && t.Delayed > 0 {
		p.receiver.StopScoring(now - t.Delayed)
	}
	if !before.TheyClosed && t.Leaving {
		e.sender.Remove(p.slot)
	}
}

// cut takes out of a peer's account what we captured after it left, which was at the given time of its own.
func (e *Endpoint) cut(now time.Duration, p *peer, left time.Duration) {
	left, closedAt := p.run.lead.Latest(now, left), cmp.Or(p.account.ClosedAt, now)
	if at := max(left, e.captured.Since(), 1); p.account.CutAt == 0 && left+leftWith < closedAt && at < closedAt {
		p.account.Cut(at, e.captured.By(at, e.sender.Captured()))
	}
}

// noticeFreeze stops playing if we were frozen after hanging up, as a phone is that goes into a pocket.
// We left then, and are owed none of the frames that were captured meanwhile.
func (e *Endpoint) noticeFreeze(now time.Duration) {
	last := max(e.ending.ranAt, e.ending.at)
	if e.ending.ranAt = now; !e.ending.hungUp || now-last <= leftWith {
		return
	}
	for _, p := range e.peers {
		if p != nil && p.receiver != nil && !p.account.Closed {
			p.receiver.StopScoring(last)
			p.receiver.Stop(now)
			p.frozen += now - last - frame.Deadline
		}
	}
}

// settle moves each peer's account along, and returns when to do so again.
func (e *Endpoint) settle(now time.Duration) (next time.Duration) {
	next = never
	playedOut := e.ending.hungUp && now >= e.ending.at+frame.Deadline || e.ending.impatient
	if e.ending.hungUp && !playedOut {
		next = e.ending.at + frame.Deadline
	}
	for _, p := range e.peers {
		if p != nil && p.receiver != nil && (playedOut || p.account.TheyClosed) {
			next = min(next, e.settleWith(now, p, playedOut))
		}
	}
	if playedOut {
		e.finish(now)
		next = min(next, now+tallyEvery)
	}
	return next
}

func (e *Endpoint) settleWith(now time.Duration, p *peer, playedOut bool) time.Duration {
	a := &p.account
	if !e.ending.hungUp && now < a.HeardAt+grace {
		return a.HeardAt + grace
	}
	if e.delivering(now, p) {
		p.delivered, a.Mine.Delayed = now-e.ending.at, now-e.ending.at
		p.receiver.StopScoring(now)
		return now + tallyEvery
	}
	if !a.Closed {
		a.Mine.Unfiled = e.ending.reported
		if a.Close(now-p.frozen, e.sender.Captured()); a.CutAt != 0 { // some from before the cut may have been written since
			a.Cut(a.CutAt, e.captured.By(a.CutAt, a.Mine.Captured))
		}
		e.sender.Remove(p.slot)
	}
	p.receiver.Stop(now)
	if a.TheyClosed && !a.Mine.Ruled && !p.receiver.Awaits() {
		p.receiver.Close(now, a.Theirs.Captured)
		a.Rule(p.receiver.Counts())
	}
	waited := now - p.frozen - a.ClosedAt + p.delivered
	gone := now-p.heardAt > vanished && (!e.ending.hungUp || e.timing.leapt <= e.ending.at) // a leap since then is no silence of the peer's
	overdue := e.ending.impatient || waited > settleAtMost || min(waited, now-p.run.echoedAt) > settleFor || gone && waited > linger
	if a.Settled() || overdue {
		e.close(now, p)
	}
	if overdue {
		a.Theirs.Content = true // it has had its chance
	}
	if a.Mine.Leaving = e.ending.hungUp; now >= p.tallyAt {
		e.sendTally(now, p)
		if p.talliedAt, p.tallyAt = now, now+min(max(tallyEvery, waited/8), tallyAtLeast); a.Theirs.Content && !playedOut {
			p.tallyAt = never
		}
	}
	if waited > noteAfter {
		e.notes.settling(p)
	}
	return p.tallyAt
}

func (p *peer) tally() body.Tally {
	t := p.account.Tally()
	t.For = uint32(p.run.id)
	return t
}

// sendTally uses every path that may work: there is no media left to make room for.
func (e *Endpoint) sendTally(now time.Duration, p *peer) {
	e.port.body = p.tally().Append(e.port.body[:0])
	e.feedback.ways = e.feedback.ways[:0]
	for _, c := range e.router.Candidates(p.slot) {
		if c.State != route.Standby {
			e.feedback.ways = append(e.feedback.ways, c.Path)
		}
	}
	for i, path := range e.feedback.ways {
		if path == p.heardBy || i == 0 && now-p.heardAt > quiet {
			e.port.Want(now, path)
		}
		e.port.seal(now, wire.Feedback, path, path.Far.Lane.Mask(), e.port.body)
	}
}

// close writes a peer's ledgers as they stand.
func (e *Endpoint) close(now time.Duration, p *peer) {
	if p.closed {
		return
	}
	p.closed = true
	e.unlist(now, p)
	a, r := &p.account, &e.ending.report
	a.Close(now, e.sender.Captured())
	p.receiver.DropUnconfirmed(now)
	if p.receiver.Stop(now); !a.Mine.Ruled {
		a.Mine.First, a.Mine.Played, a.Mine.Lost = p.receiver.Counts()
	}
	e.stays[p.Party] = stays{count: p.stay + 1, cutShort: !a.Settled()}
	if n := p.mail.waiting(now); n > 0 {
		e.events(now, event.Undelivered{To: p.Party, Messages: n})
	}
	for _, l := range e.enter(r, p, a) {
		e.events(now, event.Ledger{Ledger: l})
	}
	if !p.unseated {
		e.sender.Remove(p.slot)
		e.events(now, event.Peer{Party: p.Party, Left: true})
	}
}

// enter adds an account with a peer to a report, and returns its ledgers.
func (e *Endpoint) enter(r *report.Report, p *peer, a *ledger.Account) (added []report.Ledger) {
	if a.Mine.Unfiled || a.Theirs.Unfiled && a.Mine.Played == (body.Counts{}) {
		return nil
	}
	for kind := range event.Kinds {
		if !e.c.ReceiveOnly {
			added = append(added, a.Sent(e.c.Party, p.Party, kind))
		}
		if !p.receiveOnly {
			added = append(added, a.Received(e.c.Party, p.Party, kind))
		}
	}
	for i := range added {
		added[i].Meeting = e.meeting(p.run)
		added[i].Unanswered = !p.answered && !a.TheyClosed
		if l := &added[i]; !l.Confirmed && l.From == e.c.Party {
			l.UntilMs = cmp.Or(a.CutAt, a.ClosedAt).Milliseconds()
		} else if !l.Confirmed && p.run.lead.Heard() {
			l.UntilMs = (a.ClosedAt + p.run.lead.Least(a.ClosedAt)).Milliseconds()
		}
	}
	if r.Ledgers = append(r.Ledgers, added...); !p.receiveOnly {
		r.Streams = append(r.Streams, p.receiver.Summary())
	}
	r.Ledgers = r.Ledgers[max(len(r.Ledgers)-4*mostStays, 0):]
	r.Streams = r.Streams[max(len(r.Streams)-mostStays, 0):]
	return added
}

// Stay returns the id of this stay. It never changes.
func (e *Endpoint) Stay() string { return report.StayName(e.place.stay) }

// sumUp fills in the rest of a report, for a call that lasted so long.
func (e *Endpoint) sumUp(r *report.Report, lasted time.Duration) {
	r.Call, r.Party, r.Region, r.Started = e.c.Call, e.c.Party, e.c.Region, time.Unix(0, int64(e.dialled)).UTC()
	r.Stay = e.Stay()
	r.Seconds, r.Moves, r.SymmetryAssumed = int(max(lasted-e.timing.leaps.unreal, 0).Round(time.Second).Seconds()), e.sender.Moves(), e.ending.assumed
}

// Draft returns the report so far, for a party that may be ended without warning. It has no ledger
// for a peer that is still there: the counts would be out of date, and so contradict the peer's.
func (e *Endpoint) Draft(now time.Duration) report.Report {
	r := e.ending.report
	r.Ledgers, r.Streams = slices.Clone(r.Ledgers), slices.Clone(r.Streams)
	for _, p := range slices.Concat(e.former, e.peers[:]) {
		if p == nil || p.receiver == nil || p.closed {
			continue
		}
		if r.Unfinished = true; !p.receiveOnly {
			r.Streams = append(r.Streams, p.receiver.Summary())
		}
	}
	e.sumUp(&r, now-e.dialled)
	return r
}

// finish writes the report once every account is closed, and leaves once every peer is content.
func (e *Endpoint) finish(now time.Duration) {
	waiting := now-e.ending.at <= settleFor && !e.ending.impatient
	closed := !waiting || !e.notes.awaited(e, now)
	content := closed
	for _, p := range e.peers {
		if p != nil && p.receiver != nil {
			closed, content = closed && p.closed, content && p.closed && p.account.Theirs.Content
		}
	}
	if closed && !e.ending.reported {
		for _, was := range e.former {
			e.close(now, was)
		}
		e.sumUp(&e.ending.report, e.ending.at)
		e.ending.reported = true
		e.notes.version++ // to say that we have left
	}
	if !content {
		e.ending.contentAt = now
	} else if now-e.ending.contentAt >= linger || e.ending.impatient {
		e.router.Leave(now+e.dialled, &e.port)
		e.ending.left = true
	}
}
