package endpoint

import (
	"bytes"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/route"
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
	// A move may take roomWithin and roomTrips round trips, and overTLS more if it needs that. So may going back.
	roomWithin, roomTrips, overTLS = 700 * time.Millisecond, 5, time.Second
	// It asks every roomEvery whether all have room, and gives up on that after closedFor.
	roomEvery, closedFor = 500 * time.Millisecond, 20 * time.Second
)

// A room is a party's last move while it talked.
type room struct {
	moves int
	// At backAt it goes back to a grant, if it is still without one of the peers that it heard. It has then failed.
	backAt time.Duration
	back   meet.Welcome
	heard  [wire.MaxParties]meet.Holder
	failed bool
	// Until closedUntil it meets only the peers that it had, heard or not. It has left the slot from.
	closedUntil time.Duration
	peers       []meet.Holder
	from        wire.Slot
}

// moveTakes is how long to allow for meeting the peers again.
func (e *Endpoint) moveTakes() (most time.Duration) {
	for _, p := range e.peers {
		if !p.present() {
			continue
		}
		takes := roomWithin + roomTrips*p.run.trip
		if slices.ContainsFunc(e.router.Candidates(p.slot), func(c route.Candidate) bool { return c.Heard && c.TLS }) {
			takes += overTLS
		}
		most = max(most, takes)
	}
	return most
}

// fixed reports that the party will not move. On a long link it could not be back while its peers keep its slot.
func (e *Endpoint) fixed() bool {
	return e.place.room.moves == mostMoves || 2*e.moveTakes() > meet.FreeAfter
}

// fits reports whether a grant is for this very party, in the call that it is in.
func (e *Endpoint) fits(w meet.Welcome) bool {
	wearer := meet.Wearer{CallKey: e.place.callKey, Slot: w.Slot, Key: e.identity.Public()}
	badge, _ := meet.ReadBadge(w.Badge, e.place.signer, wearer)
	return w.Seat == e.port.seat && w.Slot < wire.MaxParties && bytes.Equal(w.Key, e.place.callKey) && bytes.Equal(w.Signer, e.place.signer) &&
		badge.Holder == e.place.own.Holder
}

// makeRoom takes a grant while talking, and reports whether it did.
func (e *Endpoint) makeRoom(now time.Duration, w meet.Welcome) bool {
	r := &e.place.room
	if r.back.Place != nil || r.failed && r.closed(now) || e.fixed() || e.ending.hungUp || !e.inTouch(now) || !e.fits(w) || e.peers[w.Slot].present() {
		return false
	}
	*r = room{moves: r.moves + 1, backAt: now + e.moveTakes(), back: e.place.grant, closedUntil: now + closedFor, from: e.place.slot}
	r.back.Relays, r.back.Notes = e.router.Relays(), e.router.Notes() // a move that fails has none to hand on
	w.Relays, w.Notes = slices.Concat(r.back.Relays, w.Relays), nil
	for _, p := range slices.Concat(e.peers[:], e.former) {
		if !p.present() {
			continue
		}
		if r.peers = append(r.peers, p.Holder); !p.unseated && now-p.heardAt < unreachable {
			r.heard[p.slot] = p.Holder
		}
	}
	e.move(now, w)
	return true
}

// move takes another slot, and needs no coordinator to find the peers again.
func (e *Endpoint) move(now time.Duration, w meet.Welcome) {
	talk, notes := e.place.talk, slices.Concat(w.Notes, e.router.Notes())
	w.Time = e.date(now)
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
	if r.heldOff = room.closed(now) && !slices.Contains(room.peers, b.Holder); r.heldOff && p.run == nil && room.heard[p.slot] == 0 {
		e.router.Forget(now+e.dialled, p.slot)
	}
	return r.heldOff
}

// unmet returns the peers from before the move that have not been met since.
func (e *Endpoint) unmet() [wire.MaxParties]meet.Holder {
	all := e.place.room.heard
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
			if r.heard[slot] != 0 && (p == nil || p.run == nil) {
				e.router.Forget(now+e.dialled, wire.Slot(slot))
			}
		}
		r.back = meet.Welcome{}
	case now >= r.backAt:
		e.move(now, r.back)
		r.back, r.failed, r.closedUntil = meet.Welcome{}, true, now+meet.FreeAfter
	}
}
