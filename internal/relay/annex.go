package relay

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A relay cannot tell two who talk from two who only say so, and both pairs may have tickets for the same slots. So it
// carries both. A party whose slot is taken, and that names somebody, opens an annex: one more seat of the same call, with
// a number of its own, which only sealed packets use. Parties that name each other are brought into one seat.
//
// They are moved all at once, so that nobody can come between them, and their packets pass under the old number until they know the new.
// Their old slots stay empty for that long, as an Offload would take those packets for forgeries of the next holder's.

// mostAnnexes bounds the work of one Join. One token opens one, and a second only if it has left the first to others.
const mostAnnexes = 16

// A family is the seats of a call that has an annex, the call's own first. Some may have been released.
type family struct {
	call uint32
	ids  []uint32
	// changed is when a party last moved among them.
	changed time.Duration
}

// families are by the number of any of their seats. They are changed only with the relay's lock held too.
type families struct {
	any  atomic.Bool // so that a packet seldom needs the lock
	mu   sync.Mutex
	byID map[uint32]*family
	all  []*family
	// joined has the newest cookie of each device that sat in an annex, or lost its slot to another. Its Joins could
	// be replayed at a seat that does not remember it. The relay's lock alone guards this.
	joined map[device]time.Duration
}

type device struct {
	call   uint32
	holder [8]byte
}

func (k *families) remember(call uint32, p *party) {
	if k.joined == nil {
		k.joined = map[device]time.Duration{}
	}
	d := device{call, p.holder}
	k.joined[d] = max(k.joined[d], p.joined)
}

// seatsOf returns the seats of the call that has a number, its own first. It needs no lock.
func (r *Relay) seatsOf(id uint32) (found []*seat) {
	ids, call := []uint32{id}, id
	if k := &r.families; k.any.Load() {
		k.mu.Lock()
		if f := k.byID[id]; f != nil {
			ids, call = f.ids, f.call
		}
		k.mu.Unlock()
	}
	for _, id := range ids {
		if s := r.seats.find(id); s != nil && s.of == call {
			found = append(found, s)
		}
	}
	return found
}

// seatFor returns the one of a call's seats that a test picks, or else the seat with its number, which may be nil.
func (r *Relay) seatFor(id uint32, test func(*seat) bool) *seat {
	if r.families.any.Load() {
		for _, s := range r.seatsOf(id) {
			s.mu.Lock()
			ok := test(s)
			s.mu.Unlock()
			if ok {
				return s
			}
		}
	}
	return r.seats.find(id)
}

// seatOf returns the seat in which a ticket's holder sits, in that slot or else in another, or else the call's own. The caller holds the relay's lock.
func (r *Relay) seatOf(t ticket.Ticket) *seat {
	here := func(s *seat) bool { return s.sits(t.Slot) && s.parties[t.Slot].holder == t.Holder }
	if s := r.seatFor(t.Seat, here); s != nil && here(s) {
		return s
	}
	return r.seatFor(t.Seat, func(s *seat) bool { return s.holds(t.Holder) })
}

// CallOf returns the number of the call that a seat is of.
func (r *Relay) CallOf(id uint32) uint32 {
	if seats := r.seatsOf(id); len(seats) > 0 {
		return seats[0].of
	}
	return id
}

// Seats reports whether one of some lanes is at an address, in any of a call's seats or listening for one. No Send may be waiting for the caller.
func (r *Relay) Seats(call uint32, lanes wire.Mask, at Peer) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	listens := func(w listener) bool { return lanes.Has(w.lane) && w.peer == at }
	return slices.ContainsFunc(r.listeners[call], listens) || slices.ContainsFunc(r.seatsOf(call), func(s *seat) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		for m := (s.seated | s.listening) & lanes; m != 0; m &= m - 1 {
			if s.lane(first(m)).peer == at {
				return true
			}
		}
		return false
	})
}

// annex is the number that a seat's parties must put in their sealed packets, or 0 for the call's.
func (s *seat) annex() uint32 {
	if s.id == s.of {
		return 0
	}
	return s.id
}

func (s *seat) sits(slot wire.Slot) bool { return s.seated&slot.Lanes() != 0 }

func (s *seat) holds(holder [8]byte) bool {
	for slot, p := range s.parties {
		if s.sits(wire.Slot(slot)) && p.holder == holder {
			return true
		}
	}
	return false
}

func (s *seat) seats(token ticket.Token) bool {
	for slot, p := range s.parties {
		if s.sits(wire.Slot(slot)) && p.token == token {
			return true
		}
	}
	return false
}

// names reports whether a party hears or awaits another, in whatever slot.
func (p *party) names(o *party) bool {
	named := func(holder uint64) bool { return is(holder, o.holder) }
	return slices.ContainsFunc(p.hears[:], named) || slices.ContainsFunc(p.awaits[:], named)
}

// friends returns the lanes of those in a seat who name a party, and whom it names.
func (s *seat) friends(p *party) (lanes wire.Mask) {
	for slot, o := range s.parties {
		if s.sits(wire.Slot(slot)) && o != p && o.names(p) && p.names(o) {
			lanes |= wire.Slot(slot).Lanes()
		}
	}
	return lanes
}

// group returns the lanes of a seated party, its friends there, and theirs.
func (s *seat) group(slot wire.Slot) wire.Mask {
	lanes := slot.Lanes()
	for range wire.MaxParties - 1 {
		for slot, p := range s.parties {
			if lanes&wire.Slot(slot).Lanes() != 0 {
				lanes |= s.friends(p)
			}
		}
	}
	return lanes
}

// annexFor returns a seat for a Join whose slot is taken where it asked, or nil. It may not be open yet. The caller holds the relay's lock.
func (r *Relay) annexFor(now time.Duration, t ticket.Ticket, m wire.Join) *seat {
	p, seats := &party{holder: t.Holder, hears: m.Hears, awaits: m.Awaits}, r.seatsOf(t.Seat)
	if p.hears == [wire.MaxParties]uint64{} && p.awaits == p.hears {
		return nil
	}
	for _, s := range seats {
		s.mu.Lock()
		fits := s.friends(p) != 0 && !s.taken(now, t, r.config.Offload)
		if s.mu.Unlock(); fits {
			return s
		}
	}
	id := r.gate.Load().Annex(t)
	if s := r.seats.find(id); s != nil && !s.seats(t.Token) { // it has left that one to its friends
		id = max(id+1, 1)
	}
	if _, room := r.room(m.Priority); !room || len(seats) > mostAnnexes || r.seats.find(id) != nil {
		return nil
	}
	k := &r.families
	k.mu.Lock()
	defer k.mu.Unlock()
	f := k.byID[t.Seat]
	if f == nil {
		if f = (&family{call: t.Seat, ids: []uint32{t.Seat}}); k.byID == nil {
			k.byID = map[uint32]*family{}
		}
		k.byID[t.Seat], k.all = f, append(k.all, f)
		k.any.Store(true)
	}
	if f.changed = now; !slices.Contains(f.ids, id) {
		k.byID[id], f.ids = f, append(slices.Clip(f.ids), id)
	}
	s := r.retired.reopen(id, t.Call)
	s.of = t.Seat
	return s
}

// regroup moves an annex's parties to the call's own seat, where newcomers look for them, once their slots there are vacant.
// It moves any other group to its friends, if there is room beside them. The caller holds the relay's lock.
func (r *Relay) regroup(now time.Duration, call uint32, send Send) {
	f := r.families.byID[call]
	if f == nil {
		return
	}
	for _, s := range r.seatsOf(call) {
		own := r.seats.find(call)
		if own == nil {
			own = r.retired.reopen(call, s.call)
		}
		if s.annex() != 0 && own.call == s.call && r.vacant(now, s, own, s.slots()) {
			r.move(now, f, s, own, s.slots(), send)
		}
	}
	seats := r.seatsOf(call)
	for _, from := range seats {
		for slot := range wire.Slot(wire.MaxParties) {
			for _, to := range seats {
				if from.sits(slot) && to != from && to.friends(from.parties[slot]) != 0 && r.vacant(now, from, to, from.group(slot)) {
					r.move(now, f, from, to, from.group(slot), send)
				}
			}
		}
	}
	r.link(r.seatsOf(call))
}

// Liars can make a chain of friends whose ends have one slot, and no seat holds all of that. Any link of it may be two
// who talk, so none is cut: packets also go to their sender's friends in the other seats. Only the process does that.

// A neighbour is a party's friend in another seat, which it may have left since.
type neighbour struct {
	seat  *seat
	slot  wire.Slot
	party *party
}

// link tells each party of a call's seats its neighbours. The caller holds the relay's lock.
func (r *Relay) link(seats []*seat) {
	for _, s := range seats {
		for slot := range wire.Slot(wire.MaxParties) {
			var found []neighbour
			var lanes wire.Mask
			for _, other := range seats {
				if other == s || !s.sits(slot) {
					continue
				}
				friends := other.friends(s.parties[slot]) &^ slot.Lanes()
				for lanes |= friends; friends != 0; friends &^= first(friends).Slot().Lanes() {
					at := first(friends).Slot()
					found = append(found, neighbour{other, at, other.parties[at]})
				}
			}
			s.mu.Lock()
			if p := s.parties[slot]; p != nil {
				p.neighbours = found
			}
			if s.mu.Unlock(); r.config.Offload != nil {
				r.config.Offload.Divert(s.id, slot, lanes)
			}
		}
	}
}

// lanesOf returns those at which some neighbours are seated. The caller holds no seat's lock.
func lanesOf(neighbours []neighbour) (lanes wire.Mask) {
	for _, n := range neighbours {
		n.seat.mu.Lock()
		lanes |= n.seat.seated & n.lanes()
		n.seat.mu.Unlock()
	}
	return lanes
}

// lanes returns those of its slot, unless another has taken that. The caller holds its seat's lock.
func (n neighbour) lanes() wire.Mask {
	if n.seat.parties[n.slot] != n.party {
		return 0
	}
	return n.slot.Lanes()
}

// vacant reports that some slots of a seat have no party, or one that has fallen silent, and are kept for nobody but those who would come from another.
func (r *Relay) vacant(now time.Duration, from, s *seat, slots wire.Mask) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for m := slots; m != 0; m &= m - 1 {
		slot := first(m).Slot()
		if s.parties[slot].keepsFrom(now, from.parties[slot].holder) || s.seated.Has(first(m)) && s.silence(now, first(m), r.config.Offload) <= wire.SeatTimeout {
			return false
		}
	}
	return true
}

// slots returns every lane of the slots that are seated.
func (s *seat) slots() (lanes wire.Mask) {
	for m := s.seated; m != 0; m &= m - 1 {
		lanes |= first(m).Slot().Lanes()
	}
	return lanes
}

// move seats some slots' parties elsewhere. If that seat is not open, they are all of theirs, whose place it takes.
// Only the holder of the relay's lock ever takes two seats' locks.
func (r *Relay) move(now time.Duration, f *family, from, to *seat, slots wire.Mask, send Send) {
	opening := to.seated == 0
	from.mu.Lock()
	defer from.mu.Unlock()
	to.mu.Lock()
	defer to.mu.Unlock()
	lanes, peer := from.seated&slots, from.lane(first(from.seated&slots)).peer
	for m := lanes; m != 0; m &= m - 1 {
		from.catchUp(now, first(m), r.config.Offload)
	}
	r.unseat(now, from, slots, "moved")
	if opening {
		r.charge(to, peer)
		r.open(now, to, wire.Failover)
	}
	f.changed, to.seated, to.listening = now, to.seated&^slots, to.listening&^slots
	for slot := range wire.Slot(wire.MaxParties) {
		if lanes&slot.Lanes() != 0 {
			p := from.parties[slot]
			r.families.remember(f.call, p)
			if o := to.parties[slot]; o != nil {
				p.joined = max(p.joined, o.joined)
				r.offload(to, slot) // which lets go of its lanes
			}
			to.parties[slot], from.parties[slot] = p, p.trace(now)
			to.seated |= lanes & slot.Lanes()
			r.offload(to, slot)
			r.countBrowser(to, slot)
		}
	}
	for m := lanes; m != 0; m &= m - 1 {
		r.notify(now, to.lane(first(m)).peer, wire.Header{From: first(m), Seat: to.of}, wire.NotSeated, send)
	}
}

// trace is what a seat keeps of a party that has moved, so that its Joins cannot be replayed there.
func (p *party) trace(now time.Duration) *party {
	t := &party{key: p.key, due: p.due, run: p.run, holder: p.holder, token: p.token, joined: p.joined}
	if current(now, p.expiry) { // or it would hold the slot better than it did when it sat there
		t.keptUntil = now + wire.SeatTimeout
	}
	for i, l := range p.lanes {
		if l != nil {
			t.lanes[i] = &lane{joins: l.joins, windows: l.windows}
		}
	}
	return t
}

// keeps reports that p is the trace of a party that may still be using this seat's number.
func (p *party) keeps(now time.Duration) bool { return p != nil && now < p.keptUntil }

// keepsFrom reports that it is the trace of another than the given holder.
func (p *party) keepsFrom(now time.Duration, holder [8]byte) bool {
	return p.keeps(now) && p.holder != holder
}

// tendFamilies regroups, and forgets the annexes that have been released. The caller holds the relay's lock.
func (r *Relay) tendFamilies(now time.Duration, send Send) {
	k := &r.families
	maps.DeleteFunc(k.joined, func(_ device, cookie time.Duration) bool { return now-cookie > wire.CookieLife })
	for _, f := range k.all {
		r.regroup(now, f.call, send)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.all = slices.DeleteFunc(k.all, func(f *family) bool {
		if now < f.changed+wire.SeatTimeout {
			return false
		}
		f.ids = slices.DeleteFunc(slices.Clone(f.ids), func(id uint32) bool {
			gone := id != f.call && r.seats.find(id) == nil
			if gone {
				delete(k.byID, id)
			}
			return gone
		})
		if len(f.ids) == 1 {
			delete(k.byID, f.call)
		}
		return len(f.ids) == 1
	})
	k.any.Store(len(k.all) > 0)
}
