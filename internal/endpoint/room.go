package endpoint

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// Two groups that began apart can have the same slots. To join them up, a party that is talking takes another slot when a
// coordinator asks it to make room. That is on others' word, so it risks nothing that lasts. It goes on counting as talking.
// If it has not soon met its peers again it goes back, while they still keep its slot for it. And it meets nobody new
// until they have room too, or it would have to choose between two in one slot.

const (
	// mostMoves is for a whole stay.
	mostMoves = 3
	// roomWithin is how long the first may take. Each later one has that much longer, as the link may be long.
	roomWithin = time.Second
	// It asks every roomEvery whether all have room, and gives up on that after closedFor.
	roomEvery, closedFor = 500 * time.Millisecond, 20 * time.Second
)

// A room is a party's last move while it talked.
type room struct {
	moves int
	// At backAt it goes back to a grant, if it is still without one of the peers that it had.
	backAt time.Duration
	back   meet.Welcome
	peers  [wire.MaxParties]meet.Holder
	// Until closedUntil it meets only those. It has left the slot from.
	closedUntil time.Duration
	from        wire.Slot
}

// makeRoom takes a grant while talking, and reports whether it did.
func (e *Endpoint) makeRoom(now time.Duration, w meet.Welcome) bool {
	r := &e.place.room
	if r.moves == mostMoves || r.back.Place != nil || e.ending.hungUp ||
		len(w.Key) == 0 || w.Seat != e.port.seat || w.Slot >= wire.MaxParties || e.peers[w.Slot].present() {
		return false
	}
	*r = room{moves: r.moves + 1, back: e.place.grant, closedUntil: now + closedFor, from: e.place.slot}
	r.backAt, r.back.Relays = now+time.Duration(r.moves)*roomWithin, w.Relays
	for slot, p := range e.peers {
		if p.present() && now-p.heardAt < unreachable {
			r.peers[slot] = p.Holder
		}
	}
	e.move(now, w)
	return true
}

// move takes another slot, and needs no coordinator to find the peers again.
func (e *Endpoint) move(now time.Duration, w meet.Welcome) {
	talk, notes := e.place.talk, e.router.Notes()
	e.take(now, w)
	for i := range notes {
		e.notes.taken++
		notes[i].Version = e.notes.taken
	}
	e.place.talk, w.Notes = talk, notes
	e.router.Welcome(now+e.dialled, w)
}

func (r *room) closed(now time.Duration) bool { return now < r.closedUntil }

// holdsOff reports whether a run must wait until our peers have room, and marks it if so.
func (e *Endpoint) holdsOff(now time.Duration, p *peer, r *run, b meet.Badge) bool {
	room := &e.place.room
	if r.heldOff = room.closed(now) && !slices.Contains(room.peers[:], b.Holder); r.heldOff && p.run == nil && room.peers[p.slot] == 0 {
		e.router.Forget(now+e.dialled, p.slot)
	}
	return r.heldOff
}

// unmet returns the peers from before the move that have not been met since.
func (e *Endpoint) unmet() [wire.MaxParties]meet.Holder {
	all := e.place.room.peers
	for _, p := range e.peers {
		if p != nil && p.answered && p.Holder != 0 {
			if i := slices.Index(all[:], p.Holder); i >= 0 {
				all[i] = 0
			}
		}
	}
	return all
}

// takeRoom reads a Welcome while we meet nobody new, and returns the notes that we may act on.
func (e *Endpoint) takeRoom(now time.Duration, w meet.Welcome) []meet.Note {
	r := &e.place.room
	if !r.closed(now) {
		return w.Notes
	}
	if e.ending.hungUp || w.Whole && r.back.Place == nil && slices.ContainsFunc(w.Notes, func(n meet.Note) bool { return n.Slot == r.from }) {
		r.closedUntil = now
		return w.Notes
	}
	for _, n := range w.Notes {
		if n.Slot < wire.MaxParties {
			e.notes.seen[n.Slot] = n.Version // or no Hello would wait. They come again
		}
	}
	return nil
}

// checkRoom ends a move, one way or the other.
func (e *Endpoint) checkRoom(now time.Duration) {
	r := &e.place.room
	if r.closed(now) && e.place.askAt == 0 {
		e.place.askAt = now + roomEvery
	}
	switch {
	case r.back.Place == nil:
	case e.unmet() == [wire.MaxParties]meet.Holder{}:
		for slot, p := range e.peers { // one that has moved too is no longer to be looked for where it was
			if r.peers[slot] != 0 && (p == nil || p.run == nil) {
				e.router.Forget(now+e.dialled, wire.Slot(slot))
			}
		}
		r.back = meet.Welcome{}
	case now >= r.backAt:
		r.back.Time = e.date(now)
		e.move(now, r.back)
		r.back, r.closedUntil = meet.Welcome{}, now+meet.FreeAfter
	}
}
