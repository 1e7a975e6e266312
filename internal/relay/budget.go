package relay

import (
	"cmp"
	"math"

	"github.com/harborline/harborline/internal/protocol/table"
)

const (
	// overdraft is how far past its budget a relay lets the calls that it holds grow, by another party or by a dearer way.
	// A budget is three quarters of what the machine carries, and the rest is otherwise for bursts.
	overdraft = 0.1
	// excessFade a tick forgets heavy traffic in about half a minute. Calls that have slowed down soon speed up again.
	excessFade = 1 - 1.0/60
	// rounding keeps a sum's last digit from costing a seat.
	rounding = 1e-6
)

// causes are for the parts of a Cost.
var causes = [...]table.Cause{table.NoCores, table.NoPackets, table.NoBandwidth}

// A budget holds what the calls cost against what the machine carries.
type budget struct {
	// limit has 0 for each part that has none.
	limit Cost
	// seat is a typical call here. It is the unit in which free room is published.
	seat bill
	// booked is for the seats' parties at typical rates, and excess is what they have lately sent beyond that.
	booked bill
	excess Cost
	// The bursts are what only the last measurement found besides. Were they remembered, one would shut out failovers long after it had passed.
	coresBurst, trafficBurst Cost
	// fullest is the most that the calls cost as any party left, since their traffic was last measured.
	fullest Cost
}

// newBudget takes the capacity of a relay that may hold more calls than that for what its network carries, unless it has been told.
func newBudget(c *Config) budget {
	b := budget{limit: c.Budget, seat: c.seat()}
	if c.Most() > c.Capacity {
		network := Cost{}.plus(float64(max(c.Capacity, 1)), b.seat.full)
		b.limit.Traffic = Traffic{cmp.Or(b.limit.Packets, network.Packets), cmp.Or(b.limit.Bits, network.Bits)}
	}
	return b
}

// Seat returns what a typical call costs, if as many of the parties are in browsers as may be.
func (c *Config) Seat() Cost { return c.seat().full }

func (c *Config) seat() bill {
	browsers := min(float64(c.Web.Seats)/(typicalParties*float64(max(c.Most(), 1))), 1)
	by := func(w Way) bill { return c.Prices.typical(member{way: w, obeys: c.squeezes()}) }
	return bill{}.plus(1-browsers, by(ByKernel)).plus(browsers, by(ByEnvelope))
}

func (b *budget) used() bill {
	beyond := b.excess.plus(1, b.coresBurst).plus(1, b.trafficBurst)
	// A ceiling holds that down as it does the rest.
	kept := func(least, full float64) float64 { return min((least+rounding)/(full+rounding), 1) }
	least, full := b.booked.least, b.booked.full
	return b.booked.plus(1, bill{beyond, beyond.times(kept(least.Cores, full.Cores), kept(least.Packets, full.Packets), kept(least.Bits, full.Bits))})
}

// free returns how many seats would fit beside a cost, which may be fewer than none, and what runs out first.
func (b *budget) free(used, seat Cost) (seats int, first table.Cause) {
	least, taken, each := float64(table.MaxCapacity), used.parts(), seat.parts()
	for i, limit := range b.limit.parts() {
		if limit > 0 && limit-taken[i] < least*each[i] {
			least, first = (limit-taken[i])/each[i], causes[i]
		}
	}
	return int(math.Floor(least + rounding)), first
}

// fits reports whether the calls take no more than a share of the budget at a sharpness, in each part of which a ceiling would save any.
func (b *budget) fits(at sharpness, share float64) bool {
	used := b.used()
	cost, least := used.at(at).parts(), used.least.parts()
	for i, limit := range b.limit.parts() {
		if limit > 0 && min(cost[i]-share*limit, cost[i]-least[i]) > rounding*limit {
			return false
		}
	}
	return true
}

// share returns the most that a cost takes of any part of the budget, and which that is.
func (b *budget) share(c Cost) (most float64, of table.Cause) {
	taken := c.parts()
	for i, limit := range b.limit.parts() {
		if limit > 0 && taken[i]/limit > most {
			most, of = taken[i]/limit, causes[i]
		}
	}
	return most, of
}

// refusesGrowth says why the calls cannot cost so much more under the lowest ceiling, if they cannot. They may have the limit and spare, which may be negative.
func (b *budget) refusesGrowth(growth, spare Cost) table.Cause {
	more, over := growth.parts(), b.used().least.plus(1, growth).above(b.limit.plus(1, spare)).parts()
	for i, limit := range b.limit.parts() {
		if limit > 0 && min(more[i], over[i]) > rounding*limit {
			return causes[i]
		}
	}
	return ""
}

// measure takes what the calls are found to cost at a sharpness, in the parts that one of its bursts is for. What is found twice running is excess.
func (b *budget) measure(burst *Cost, c Cost, at sharpness) {
	last := *burst
	*burst = Cost{}
	over := c.above(b.used().at(at))
	*burst = over.above(last)
	b.excess = b.excess.plus(1, over.above(*burst))
}

// fade keeps a share of the excess and the bursts.
func (b *budget) fade(keep float64) {
	for _, c := range [...]*Cost{&b.excess, &b.coresBurst, &b.trafficBurst} {
		*c = Cost{}.plus(keep, *c)
	}
}

// beforeLeave notes what the calls cost while a party is still among them.
func (b *budget) beforeLeave(at sharpness) {
	b.fullest = b.fullest.plus(1, b.used().at(at).above(b.fullest))
}

// Carry takes the traffic that the driver has sent since it last called. The part of those who have left is no excess of those who stay.
func (r *Relay) Carry(t Traffic) {
	r.mu.Lock()
	defer r.mu.Unlock()
	b, at := &r.budget, r.ceiling.sharpness()
	left := b.fullest.above(b.used().at(at))
	b.measure(&b.trafficBurst, Cost{Traffic: t}.above(left), at)
	b.fullest = Cost{}
	r.publish()
}

// rebook follows a change in a seat's lanes. The caller holds both locks, and publishes.
func (r *Relay) rebook(s *seat) {
	cost := r.config.Prices.call(s.cast())
	change := cost.plus(-1, s.booked)
	r.budget.booked, s.booked = r.budget.booked.plus(1, change), cost
	r.recharge(s.charged, change.full)
}
