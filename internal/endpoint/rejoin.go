package endpoint

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
)

// After a party has rejoined, a ledger starts where the later of the two stays got its place. A guess could reach back
// into an earlier stay's ledger, so the receiver says when it got its own, and the sender, which knows its frames, answers.
// It asks too where a guess would be no good: the sender has slept, say. That ledger starts where the later of the two dialled, as any other does.

// askOwed says when our stay began. Our peer may have no bound from that time, so it also says when our clock last leapt, and the least and the most time between the two.
func (e *Endpoint) askOwed(r *run, rejoin bool) {
	if r.askedOwed {
		return
	}
	var began time.Duration
	if r.askedOwed = true; rejoin {
		began = e.place.enteredAt
	}
	leapt := max(began, e.timing.leapt)
	b := []byte{recordEntered, bit(rejoin)}
	for _, t := range []time.Duration{began, leapt, leapt - began - e.leaptBy(), leapt - began - e.timing.leaps.unreal} {
		b = binary.AppendUvarint(b, uint64(max(t, 0)/body.Tick))
	}
	r.channel.Send(b)
}

func (e *Endpoint) tellOwed(p *peer, r *run, b []byte) {
	if len(b) == 0 || r.channel.Backlog() > maxBacklog {
		return
	}
	rejoin, times := b[0] != 0, bytes.NewReader(b[1:])
	next := func() time.Duration {
		ticks, _ := binary.ReadUvarint(times)
		return time.Duration(min(ticks, uint64(never/4/body.Tick))) * body.Tick
	}
	began, leapt, least, most := next(), next(), next(), next()
	by, placed := r.lead.Latest(began)
	from := by
	if !placed {
		by, placed = r.lead.Latest(leapt)
		from, by = by-most, by-least
	}
	if l := &e.timing.leaps; from < e.timing.leapt { // all of our leaps that no other clock has shown to be sleep
		from -= e.leaptBy() - (l.judged - l.unreal)
	}
	if seen := e.notes.firstAt[p.slot]; e.notes.runs[p.slot] == r.id && (!placed || seen < by) {
		if !placed {
			from = 0
		}
		by, placed = seen, true // it was there when its first note came, whatever either clock has done since
	}
	if !placed {
		return
	}
	if rejoin {
		from, by = max(from, e.place.enteredAt), max(by, e.place.enteredAt)
	}
	first, sure := e.owedSince(p, from, by)
	if r.unsureOwed = nil; !sure {
		r.unsureOwed = bytes.Clone(b)
	} else if !rejoin { // the clocks give the latest that it dialled, and it may have been earlier by all their doubt
		doubt := together
		if most, known := r.lead.Most(e.port.now); known {
			doubt = max(most-r.lead.Least(e.port.now), 0)
		}
		first = e.afterEarlierStays(p, e.captured.Before(min(from-doubt, by), e.sender.Captured()))
	}
	b = []byte{recordOwed, bit(sure)}
	for _, n := range first[:event.Kinds] {
		b = binary.BigEndian.AppendUint32(b, n)
	}
	r.channel.Send(b)
}

// owedSince returns the first frames that a peer is owed, if it came between two times. If too many were captured between those, it is not sure of them.
func (e *Endpoint) owedSince(p *peer, from, by time.Duration) (first body.Counts, sure bool) {
	const mostEarly = 75 // the sound of the time that is allowed for a quick answer
	first = e.afterEarlierStays(p, e.captured.By(min(from, by), e.sender.Captured()))
	last := e.afterEarlierStays(p, e.captured.By(by, e.sender.Captured()))
	for kind, n := range last {
		if n > first[kind]+mostEarly {
			return last, false
		}
	}
	return first, true
}

// reconsiderOwed asks and answers again what a leap left in doubt, now that another clock has shown more of it.
func (e *Endpoint) reconsiderOwed() {
	for _, p := range e.peers {
		if p == nil || p.run == nil || p.closed {
			continue
		}
		if p.provisional || p.account.Mine.Unplaced {
			p.run.askedOwed = false
		}
		e.tellOwed(p, p.run, p.run.unsureOwed)
	}
}

// afterEarlierStays moves the start of a peer's ledgers past the frames that an earlier stay of its name has ruled on.
func (e *Endpoint) afterEarlierStays(p *peer, first body.Counts) body.Counts {
	for _, l := range e.ending.report.Ledgers {
		for kind := range event.Kinds {
			if l.Confirmed && l.To == p.Party && l.Kind == kind.String() {
				first[kind] = max(first[kind], uint32(l.First+l.Captured))
			}
		}
	}
	return first
}

func (e *Endpoint) takeOwed(now time.Duration, p *peer, b []byte) {
	var first body.Counts
	if len(b) < 1+4*int(event.Kinds) {
		return
	}
	for kind := range int(event.Kinds) {
		first[kind] = binary.BigEndian.Uint32(b[1+4*kind:])
	}
	e.owe(now, p, first, b[0] != 0)
}

// owe takes a peer's word on the first frames that we are owed. If it is not sure, earlier ones may be too, and the ledger is never confirmed.
func (e *Endpoint) owe(now time.Duration, p *peer, first body.Counts, sure bool) {
	if p.account.Mine.Ruled {
		return
	}
	for kind, n := range p.ruledTo {
		first[kind] = max(first[kind], n)
	}
	if sure || !p.notes.theirs.Sure {
		p.account.Mine.Unplaced = !sure
	}
	e.backdate(now, p, first)
}

// backdate moves the start of our verdicts back. The frames that this adds are lost, unless we met only after hanging up
// and have ruled on none of their kind: which of them we are owed is then for the peer's tally to say.
func (e *Endpoint) backdate(now time.Duration, p *peer, first body.Counts) {
	if p.provisional = false; e.metLate(p) {
		p.receiver.Rewind(now, first)
	}
	p.receiver.Backdate(now, first)
}

// metLate reports whether we accepted a peer only after hanging up.
func (e *Endpoint) metLate(p *peer) bool { return e.ending.hungUp && p.since >= e.ending.at }

// awaitsStart reports whether our verdicts should wait to hear where they start.
func (p *peer) awaitsStart() bool {
	return p.provisional && !p.account.Mine.Unfiled && !p.account.Theirs.Unfiled
}

// ruledBefore returns where our last ledgers of a run's stay end, if we have written any.
func (e *Endpoint) ruledBefore(r *run) (to body.Counts, met bool) {
	for _, l := range e.ending.report.Ledgers {
		if l.Meeting != e.meeting(r) {
			continue
		}
		met = true
		for kind := range event.Kinds {
			if l.To == e.c.Party && l.Kind == kind.String() {
				to[kind] = uint32(l.First + l.Played + l.Lost)
			}
		}
	}
	return to, met
}
