package relay

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// summonsLife outlasts one coordinator's answer, so that another which knows of no summons does not cancel it.
const summonsLife = 2 * table.ReportEvery

// mostSummonses are kept for one call, so that one which its parties have answered does not hide a newer one.
const mostSummonses = 4

// summonses are the coordinators' calls for a Hello, by seat.
type summonses struct {
	any    atomic.Bool // so that a probe seldom needs the lock
	mu     sync.Mutex
	bySeat map[uint32][]heardSummons
	// revoked have the topics of relays for their ids.
	revoked []heardSummons
	// due is when some coordinator should have answered again, and tickDue when the relay should next run.
	due, tickDue atomic.Int64
}

type heardSummons struct {
	id    uint32
	until time.Duration
}

// Summon passes a coordinator's summonses on to the lanes that are seated here, and for a moment to any that probe.
// The coordinator repeats them, so a Notice that is lost needs no repair.
func (r *Relay) Summon(now time.Duration, all []meet.Summons, send Send) {
	for _, s := range all {
		if seat := r.seats.find(s.Seat); seat != nil && s.Revoked == "" {
			seat.mu.Lock()
			seat.summon(seat.seated, s.ID, send)
			seat.mu.Unlock()
		}
		if len(s.Void) > 0 {
			r.void(now, s)
		}
	}
	k := &r.summonses
	k.due.Store(int64(now + summonsLife))
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.bySeat == nil {
		k.bySeat = map[uint32][]heardSummons{}
	}
	for _, s := range all {
		if s.Revoked != "" {
			k.revoked = withSummons(k.revoked, now, uint32(wire.TopicOf(s.Revoked)))
		} else {
			k.bySeat[s.Seat] = withSummons(k.bySeat[s.Seat], now, s.ID)
		}
	}
	k.revoked = slices.DeleteFunc(k.revoked, func(s heardSummons) bool { return s.until < now })
	maps.DeleteFunc(k.bySeat, func(_ uint32, heard []heardSummons) bool { return heard[len(heard)-1].until < now })
	k.any.Store(len(k.bySeat)+len(k.revoked) > 0)
}

func withSummons(heard []heardSummons, now time.Duration, id uint32) []heardSummons {
	others := slices.DeleteFunc(heard, func(o heardSummons) bool { return o.id == id })
	return append(others[max(len(others)+1-mostSummonses, 0):], heardSummons{id, now + summonsLife})
}

// cutOff reports whether the coordinators have stopped answering. A relay that has never been given summonses expects none.
// Time in which it did not run does not count, or every party that had probed a stalled relay would call on the coordinators at once.
func (k *summonses) cutOff(now time.Duration) bool {
	due := time.Duration(k.due.Load())
	return due != 0 && min(now, time.Duration(k.tickDue.Load())) > due
}

// tick gives the coordinators as much longer as it is late.
func (k *summonses) tick(now time.Duration) {
	if due, late := k.due.Load(), int64(now)-k.tickDue.Load(); due != 0 && late > 0 {
		k.due.CompareAndSwap(due, due+min(late, int64(now+summonsLife)-due))
	}
	k.tickDue.Store(int64(now + tickEvery))
}

// tellCutOff tells the parties to ask the coordinators themselves, while this relay could not pass on a removal.
// It spares those that it has not just heard: if it hears nobody, they are failing over, and need their links for that.
func (r *Relay) tellCutOff(now time.Duration, send Send) {
	if r.summonses.tick(now); !r.summonses.cutOff(now) {
		return
	}
	for seat := range r.seats.all {
		seat.mu.Lock()
		for m := seat.seated; m != 0; m &= m - 1 {
			if seat.catchUp(now, first(m), r.config.Offload); now-seat.lane(first(m)).heard < table.ReportEvery {
				seat.summon(first(m).Mask(), meet.CutOff, send)
			}
		}
		seat.mu.Unlock()
	}
}

// summon needs the seat's lock.
func (s *seat) summon(lanes wire.Mask, id uint32, send Send) {
	for m := s.seated & lanes; m != 0; m &= m - 1 {
		send(s.lane(first(m)).peer, summonsFor(wire.Header{From: first(m), Seat: s.id}, id))
	}
}

// passOn tells a prober if its call is summoned.
func (r *Relay) passOn(q request, proof wire.Cookie) {
	k := &r.summonses
	if k.cutOff(q.now) && r.proven(q, proof) {
		q.send(q.from, summonsFor(wire.Header{From: q.header.From, Seat: q.header.Seat}, meet.CutOff))
	}
	if !k.any.Load() {
		return
	}
	k.mu.Lock()
	heard, revoked := slices.Clone(k.bySeat[q.header.Seat]), slices.Clone(k.revoked)
	k.mu.Unlock()
	for _, s := range heard {
		if s.until >= q.now && r.proven(q, proof) {
			q.send(q.from, summonsFor(wire.Header{From: q.header.From, Seat: q.header.Seat}, s.id))
		}
	}
	for _, s := range revoked {
		if s.until >= q.now && r.proven(q, proof) {
			notice := wire.Notice{Why: wire.RelayRevoked, Cookie: wire.Cookie{Tag: s.id}}
			q.send(q.from, wire.AppendControl(nil, wire.Header{From: q.header.From, Seat: q.header.Seat}, notice))
		}
	}
}

func summonsFor(h wire.Header, id uint32) []byte {
	return wire.AppendControl(nil, h, wire.Notice{Why: wire.Summoned, Cookie: wire.Cookie{Tag: id}})
}

// voided remembers the parties that were removed: the newest mostVoided at least, in two generations.
// Forgetting one lets it hold a seat again, but never read anything.
type voided struct {
	newer, older map[[2]uint32]uint32
	// untaken are for TakeVoided.
	untaken []meet.Summons
}

// mostVoided is as many as the coordinators keep, and takes about 25 MB.
const mostVoided = 1 << 20

func (v *voided) has(seat uint32, t ticket.Token) bool {
	key := [2]uint32{seat, t.Party}
	until := max(v.newer[key], v.older[key])
	return until != 0 && t.Issued <= until
}

// Void takes removals of any age, and summons nobody. A relay that has just started, or was cut off, has missed their summonses.
func (r *Relay) Void(now time.Duration, all []meet.Summons) {
	for _, s := range all {
		r.void(now, s)
	}
}

// TakeVoided returns the void tokens that are new since it was last called, to be given to Void after a restart.
func (r *Relay) TakeVoided() (fresh []meet.Summons) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fresh, r.voided.untaken = r.voided.untaken, nil
	return fresh
}

// void unseats the parties that a summons says were removed, and keeps them out.
func (r *Relay) void(now time.Duration, summons meet.Summons) {
	r.mu.Lock()
	defer r.mu.Unlock()
	v := &r.voided
	for _, t := range summons.Void {
		if v.newer == nil || len(v.newer) >= mostVoided {
			v.newer, v.older = map[[2]uint32]uint32{}, v.newer
		}
		if !v.has(summons.Seat, t) {
			v.newer[[2]uint32{summons.Seat, t.Party}] = t.Issued
			v.untaken = append(v.untaken, meet.Summons{Seat: summons.Seat, Void: []ticket.Token{t}})
		}
	}
	if s := r.seats.find(summons.Seat); s != nil {
		s.mu.Lock()
		for slot, p := range s.parties {
			if p != nil && v.has(s.id, p.token) {
				r.unseat(now, s, wire.Slot(slot).Lanes(), "removed")
			}
		}
		s.mu.Unlock()
	}
}
