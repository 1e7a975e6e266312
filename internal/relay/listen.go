package relay

import (
	"maps"
	"time"

	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A party that expects its call to come here if its relay dies leaves its address. It holds no seat, but once
// any other party opens one, it is sent what is addressed to it. So a call fails over as soon as its best-connected
// party can, and not when the one behind a satellite or a stalled uplink has got its own Join through.

// listenersPerSeat bounds the calls that may leave addresses. Each has two standbys, and some have no seat anywhere.
const listenersPerSeat = 4

// A listener is the Join with which a lane last left its address.
type listener struct {
	peer   Peer
	at     time.Duration
	run    uint64
	cookie time.Duration
	ticket ticket.Ticket
	key    wire.Key
}

// listeners are by seat and lane. The relay's lock guards them.
type listeners map[uint32]map[wire.Lane]listener

// listen takes an address, and answers nothing: the party leaves it again long before it lapses.
func (r *Relay) listen(q request, m wire.Join, t ticket.Ticket, key wire.Key) Drop {
	lanes := r.listeners[t.Seat]
	switch {
	case q.now > t.Expiry:
		return Expired
	case m.Cookie.Clock < lanes[q.header.From].cookie:
		return Replayed
	case q.from.Browser, lanes == nil && len(r.listeners) >= listenersPerSeat*r.config.Capacity:
		return Kept // a browser's packets are dear, and are counted only when it joins
	case lanes == nil:
		lanes = map[wire.Lane]listener{}
		r.listeners[t.Seat] = lanes
	}
	lanes[q.header.From] = listener{q.from, q.now, m.Run, m.Cookie.Clock, t, key}
	if s := r.seats.find(t.Seat); s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		r.connect(q.now, s)
	}
	return Kept
}

// connect lets a seat's listeners hear it. None displaces anyone who has joined. The caller holds both locks.
func (r *Relay) connect(now time.Duration, s *seat) {
	for from := range wire.Lane(wire.MaxParties * wire.LanesPerParty) {
		w, ok := r.listeners[s.id][from]
		p := s.parties[from.Slot()]
		switch {
		case !ok || now-w.at > wire.LaneTimeout || s.seated.Has(from), w.ticket.Call != s.call, r.voided.has(s.id, w.ticket.Token):
			continue
		case p != nil && p.run != w.run && (s.seated&from.Slot().Lanes() != 0 || w.cookie <= p.joined):
			continue
		}
		l := &s.party(w.ticket, w.run, w.key, w.cookie).lanes[from%wire.LanesPerParty]
		l.peer, l.heard = w.peer, w.at
		s.listening |= from.Mask()
		r.offload(s, from.Slot())
	}
}

func (all listeners) forget(now time.Duration) {
	maps.DeleteFunc(all, func(_ uint32, lanes map[wire.Lane]listener) bool {
		maps.DeleteFunc(lanes, func(_ wire.Lane, w listener) bool { return now-w.at > wire.LaneTimeout })
		return len(lanes) == 0
	})
}
