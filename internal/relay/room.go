package relay

import (
	"cmp"
	"math"
	"time"

	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A standing is all that decides whether there is room. It never changes once published, so that a reply needs no lock.
type standing struct {
	config   *Config
	load     table.Load
	budget   budget
	browsers int
	// ceiling is the one that is told, but to newcomers.
	ceiling, newcomers int
}

func (r *Relay) publish() {
	r.ceiling.fit(&r.budget)
	s := &standing{config: &r.config, budget: r.budget, browsers: r.browsers.taken, ceiling: r.ceiling.told, newcomers: r.ceiling.forNewcomers(&r.budget),
		load: table.Load{Calls: r.calls, Reserve: r.config.Reserve, Health: r.gauge.rounded(), Draining: r.draining}}
	s.load, _ = s.loadBeside(bill{})
	r.standing.Store(s)
}

// loadBeside returns the load as it would be if the calls cost so much more, and what bounds it.
// Each capacity is the declared one, or the calls that are here and as many typical ones as the budget has room for.
func (s *standing) loadBeside(more bill) (load table.Load, bound table.Cause) {
	load, used := s.load, s.budget.used().plus(1, more)
	capacity := func(declared int, used, seat Cost) (int, table.Cause) {
		if free, bound := s.budget.free(used, seat); load.Calls+max(free, 0) < declared {
			return load.Calls + max(free, 0), bound
		}
		return declared, table.NoSeats
	}
	if load.Capacity, bound = capacity(s.config.Capacity, used.full, s.budget.seat.full); s.config.squeezes() {
		load.Squeezed, bound = capacity(s.config.Most(), used.least, s.budget.seat.least)
	}
	return load, bound
}

// fitReserve cuts a reserve in proportion, if the budget has fewer seats than were declared.
func fitReserve(c *Config, b *budget) int {
	seats, _ := b.free(Cost{}, b.seat.full)
	if seats >= c.Capacity {
		return c.Reserve
	}
	return max(c.Reserve*seats/c.Capacity, min(c.Reserve, table.DefaultReserve(seats)))
}

// refusesCall says why a call whose first party is like this would get no seat, if it would not.
func (s *standing) refusesCall(p wire.Priority, first member) table.Cause {
	call, seat := s.config.Prices.typical(first), s.budget.seat
	load, bound := s.loadBeside(bill{call.full.above(seat.full), call.least.above(seat.least)})
	switch {
	case load.Admits(table.Purpose(p)) > 0:
		return ""
	case load.Draining && p != wire.Failover:
		return table.Leaving
	}
	if load.Health = 1; load.Admits(table.Purpose(p)) > 0 {
		return table.Unhealthy
	}
	return bound
}

// refusesBrowser says why there is no seat for another party in one, if there is none.
func (s *standing) refusesBrowser(p wire.Priority) table.Cause {
	if (table.Web{Seats: s.config.Web.Seats, Taken: s.browsers}).Admits(table.Purpose(p)) == 0 {
		return table.NoBrowsers
	}
	return ""
}

// lowest returns the lowest priority at which a call would get a seat for a party that comes as this one does, or NoRoom.
// A Ping does not say whether its party obeys a ceiling, so it is taken to.
func (s *standing) lowest(from Peer) (p wire.Priority) {
	asker := member{way: from.way(), obeys: s.config.squeezes()}
	for ; p < wire.NoRoom; p++ {
		if s.refusesCall(p, asker) == "" && (!from.Browser || s.refusesBrowser(p) == "") {
			break
		}
	}
	return p
}

// RefusesBrowser reports whether a party in a browser would get no place in a call's seat, even by failing over. It takes no lock.
func (r *Relay) RefusesBrowser(seat uint32) bool {
	return r.seats.find(seat) == nil && r.standing.Load().lowest(Peer{Browser: true}) == wire.NoRoom
}

// refusesSeat says why a lane cannot open a seat, if it cannot.
func (r *Relay) refusesSeat(now time.Duration, first member, p wire.Priority) table.Cause {
	// A Pong does not tell of what is held back, as its word that there is no room is believed for far longer.
	return cmp.Or(r.standing.Load().refusesCall(p, first), r.holdsBack(now, p))
}

// refusesLane says why a seat that is open cannot have a slot's lane at a peer, if it cannot. Then all of the call moves.
// Whoever joins a call that is under way may use the reserve and the overdraft. The caller holds both locks.
func (r *Relay) refusesLane(s *seat, slot wire.Slot, at Peer, obeys bool, p wire.Priority) table.Cause {
	c := s.cast()
	if parties, _ := c.size(); parties > 1 {
		p = wire.Failover
	}
	// A call that is alone here can harm no other.
	if why := r.refusesBrowser(s, slot, at, p); why != "" || r.calls == 1 {
		return why
	}
	spare := Cost{}.plus(overdraft, r.budget.limit)
	if p != wire.Failover {
		spare = Cost{}.plus(-float64(r.config.Reserve), r.budget.seat.full)
	}
	return r.budget.refusesGrowth(r.config.Prices.call(c.with(slot, at, obeys)).least.above(s.booked.least), spare)
}

// holdsBack says why a free seat is not for this call: the relay has just restarted, or has met a limit outside its machine.
func (r *Relay) holdsBack(now time.Duration, p wire.Priority) table.Cause {
	in, out := &r.gauge.in, &r.gauge.out
	limited := false
	switch {
	case p == wire.Failover:
	case now < r.comeback:
		return table.Restarting
	case p == wire.NewCall: // on the way in, two seconds of loss can pass for a limit
		limited = out.full(r.calls)
	case !r.news.Load().drain:
		limited = out.full(r.calls) || !out.fitsAnother() || !in.fitsAnother()
	}
	if limited {
		return table.HiddenLimit
	}
	return ""
}

// Strain returns how full the relay is, and whom it has lately turned away.
func (r *Relay) Strain() table.Strain {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.strain()
}

func (r *Relay) strain() table.Strain {
	s := r.standing.Load()
	used, _ := s.budget.share(s.budget.used().full)
	strain := table.Strain{Used: math.Round(used*100) / 100, Full: s.refusesCall(wire.NewCall, member{obeys: r.config.squeezes()}), Refused: r.refusals.lately(),
		CeilingKbps: int(onWire(s.ceiling))}
	if strain.Full == "" && r.gauge.out.full(r.calls) {
		strain.Full = table.HiddenLimit
	} else if strain.Full == "" && r.config.Web.Seats > 0 {
		strain.Full = s.refusesBrowser(wire.NewCall)
	}
	return strain
}
