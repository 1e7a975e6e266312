package relay

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A party that expects its call to come here if its relay dies leaves its address. It holds no seat, but once
// any other party opens one, its packets pass both ways. So a call fails over as soon as its best-connected
// party can, and not when the one behind a satellite or a stalled uplink has got its own Join through.

// listenersPerSeat bounds the calls that may leave addresses. Each has two standbys, and some have no seat anywhere.
const listenersPerSeat = 4

// A listener is the Join with which a lane last left its address.
type listener struct {
	lane   wire.Lane
	peer   Peer
	at     time.Duration
	run    uint64
	cookie time.Duration
	ticket ticket.Ticket
	key    wire.Key
}

// listeners are by seat. The relay's lock guards them.
type listeners map[uint32][]listener

// listen takes an address, and answers nothing: the party leaves it again long before it lapses.
func (r *Relay) listen(q request, m wire.Join, t ticket.Ticket, key wire.Key) Drop {
	lanes := r.listeners[t.Seat]
	i := slices.IndexFunc(lanes, func(w listener) bool { return w.lane == q.header.From })
	switch {
	case q.now > t.Expiry:
		return Expired
	case i >= 0 && m.Cookie.Clock < lanes[i].cookie:
		return Replayed
	case lanes == nil && len(r.listeners) >= listenersPerSeat*r.config.Capacity:
		return Kept
	case i < 0:
		i, lanes = len(lanes), append(lanes, listener{})
		r.listeners[t.Seat] = lanes
	}
	lanes[i] = listener{q.header.From, q.from, q.now, m.Run, m.Cookie.Clock, t, key}
	if s := r.seats.find(t.Seat); s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		r.connect(q.now, s)
	}
	return Kept
}

// connect lets a seat's listeners hear it. None displaces anyone who has joined. The caller holds both locks.
func (r *Relay) connect(now time.Duration, s *seat) {
	for _, w := range r.listeners[s.id] {
		from := w.lane
		p := s.parties[from.Slot()]
		switch {
		case now-w.at > wire.LaneTimeout || s.seated.Has(from), w.ticket.Call != s.call, r.voided.has(s.id, w.ticket.Token):
			continue
		case p != nil && p.run != w.run && (s.seated&from.Slot().Lanes() != 0 || w.cookie <= p.joined):
			continue
		case w.peer.Browser && !s.browsers[from.Slot()].IsValid() && !r.roomForBrowser(w.peer, wire.Failover):
			continue
		}
		l := &s.party(w.ticket, w.run, w.key, w.cookie).lanes[from%wire.LanesPerParty]
		l.peer, l.heard = w.peer, w.at
		s.listening |= from.Mask()
		r.offload(s, from.Slot())
		r.countBrowser(s, from.Slot())
	}
}

func (all listeners) forget(now time.Duration) {
	lapsed := func(w listener) bool { return now-w.at > wire.LaneTimeout }
	for seat, lanes := range all {
		if left := slices.DeleteFunc(lanes, lapsed); len(left) == 0 {
			delete(all, seat)
		} else if len(left) < len(lanes) {
			all[seat] = left
		}
	}
}
