package endpoint

import (
	"encoding/binary"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
)

// After a party has rejoined, a ledger starts where the later of the two stays got its place. A guess could reach back
// into an earlier stay's ledger, so the receiver says when it got its own, and the sender, which knows its frames, answers.
// It asks too where a guess would be no good: the sender has slept, say. That ledger starts where the later of the two dialled, as any other does.

func (e *Endpoint) askOwed(r *run, rejoin bool) {
	if r.askedOwed {
		return
	}
	since, fromDialling := e.place.enteredAt, []byte(nil)
	if r.askedOwed = true; !rejoin {
		since, fromDialling = 0, []byte{1}
	}
	r.channel.Send(append(binary.AppendUvarint([]byte{recordEntered}, uint64(max(since, e.timing.leapt)/body.Tick)), fromDialling...))
}

func (e *Endpoint) tellOwed(p *peer, r *run, b []byte) {
	ticks, size := binary.Uvarint(b)
	entered, placed := r.lead.Latest(time.Duration(min(ticks, uint64(never/2/body.Tick))) * body.Tick)
	if seen := e.notes.firstAt[p.slot]; e.notes.runs[p.slot] == r.id && (!placed || seen < entered) {
		entered, placed = seen, true // it was there when its first note came, whatever either clock has done since
	}
	if !placed || r.toldOwed {
		return
	}
	if size == len(b) { // after a rejoin
		entered = max(entered, e.place.enteredAt)
	}
	r.toldOwed, b = true, []byte{recordOwed}
	for _, n := range e.captured.By(entered, e.sender.Captured()) {
		b = binary.BigEndian.AppendUint32(b, n)
	}
	r.channel.Send(b)
}

func (e *Endpoint) takeOwed(now time.Duration, p *peer, b []byte) {
	var first body.Counts
	if len(b) < 4*len(first) {
		return
	}
	for kind := range first {
		first[kind] = binary.BigEndian.Uint32(b[4*kind:])
	}
	e.owe(now, p, first)
}

// owe takes a peer's word on the first frames that we are owed.
func (e *Endpoint) owe(now time.Duration, p *peer, first body.Counts) {
	if p.account.Mine.Ruled {
		return
	}
	for kind, n := range p.ruledTo {
		first[kind] = max(first[kind], n)
	}
	e.backdate(now, p, first)
}

// backdate moves the start of our verdicts back. The frames that this adds are lost, unless we met only after hanging up: which of them we are owed is then for the peer's tally to say.
func (e *Endpoint) backdate(now time.Duration, p *peer, first body.Counts) {
	p.provisional = false
	was, played, lost := p.receiver.Counts()
	if !e.metLate(p) || played != (body.Counts{}) || lost != (body.Counts{}) {
		p.receiver.Backdate(now, first)
		return
	}
	for kind := range first {
		first[kind] = min(first[kind], was[kind])
	}
	if first != was {
		e.restart(now, p, first)
	}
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
