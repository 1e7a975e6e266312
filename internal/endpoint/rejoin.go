package endpoint

import (
	"encoding/binary"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
)

// After a party has rejoined, a ledger starts where the later of the two stays got its place. A guess could reach back
// into an earlier stay's ledger, so the receiver says when it got its own, and the sender, which knows its frames, answers.
// It asks too where a guess would be no good: the sender has slept, say.

func (e *Endpoint) askOwed(r *run, since time.Duration) {
	if !r.askedOwed {
		r.askedOwed = true
		r.channel.Send(binary.AppendUvarint([]byte{recordEntered}, uint64(max(since, e.timing.leapt)/body.Tick)))
	}
}

func (e *Endpoint) tellOwed(p *peer, r *run, b []byte) {
	ticks, _ := binary.Uvarint(b)
	entered, placed := r.lead.Latest(time.Duration(min(ticks, uint64(never/2/body.Tick))) * body.Tick)
	if seen := e.notes.firstAt[p.slot]; e.notes.runs[p.slot] == r.id && (!placed || seen < entered) {
		entered, placed = seen, true // it was there when its first note came, whatever either clock has done since
	}
	if !placed || r.toldOwed {
		return
	}
	r.toldOwed, b = true, []byte{recordOwed}
	for _, n := range e.captured.By(max(entered, e.place.enteredAt), e.sender.Captured()) {
		b = binary.BigEndian.AppendUint32(b, n)
	}
	r.channel.Send(b)
}

func (e *Endpoint) takeOwed(now time.Duration, p *peer, b []byte) {
	first := p.ruledTo
	if len(b) < 4*len(first) || p.account.Mine.Ruled {
		return
	}
	for kind := range first {
		first[kind] = max(first[kind], binary.BigEndian.Uint32(b[4*kind:]))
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

// awaitsStart reports whether our verdicts should wait to hear where they start. If we met late, there would be none otherwise.
func (e *Endpoint) awaitsStart(now time.Duration, p *peer) bool {
	const patience = 2 * time.Second // a few round trips by satellite
	return p.provisional && (now < p.since+patience || e.metLate(p)) && !p.account.Mine.Unfiled && !p.account.Theirs.Unfiled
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
