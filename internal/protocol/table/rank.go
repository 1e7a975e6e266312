package table

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// maxShun leaves a shunned relay ahead of one with no seat at all.
	maxShun = 0.98
	// boast is the most free seats that a relay is credited with, in median
	// capacities, so that one that claims a million cannot attract the fleet.
	boast = 2
	// classes is how many degrees of nearness there are.
	classes = 100
	// squeezedDistance is how much longer a round trip a new call takes for a seat at full rate.
	squeezedDistance = 120 * time.Millisecond
)

// Rank sorts a call's relays in place and returns them: those with a seat before those without, the healthy
// before the others, then by Ring and by whether the seat is at full rate, then by a rendezvous hash of the call's Seat, weighted by free seats.
//
// Calls so spread in proportion to free seats however stale the table is, and
// two parties whose tables differ by a few percent disagree about as rarely.
// Dropping a relay, or a whole region, leaves the order of the rest alone: the
// first entry outside the region in use is the standby.
func Rank(seat uint32, relays []Entry, p Purpose) []Entry {
	limit := creditLimit(relays)
	bids := make([]bid, 0, 2*ShortListSize)
	for i := range relays {
		bids = append(bids, newOffer(&relays[i], p, limit).bid(seat))
	}
	slices.SortFunc(bids, bid.compare)
	ranked := make([]Entry, 0, 2*ShortListSize)
	for _, b := range bids {
		ranked = append(ranked, *b.entry)
	}
	copy(relays, ranked)
	return relays
}

func creditLimit(relays []Entry) int {
	capacities := make([]int, 0, 16)
	for i := range relays {
		if c := relays[i].Sane().Capacity; c > 0 {
			capacities = append(capacities, c)
		}
	}
	if len(capacities) == 0 {
		return 0
	}
	slices.Sort(capacities)
	return boast * capacities[(len(capacities)-1)/2]
}

// An offer is the part of a relay's standing that is the same for every call.
type offer struct {
	entry  *Entry
	name   uint64
	class  int // lower wins outright
	weight float64
}

// failoverClass is for a call under way, by Ring and by whether the seat is squeezed. A seat nearby comes first, since distance makes frames late.
var failoverClass = [Far + 1][2]int{Home: {0, 2}, Near: {1, 3}, Far: {4, 5}}

func newOffer(e *Entry, p Purpose, limit int) offer {
	seats, squeezed := e.Free(p), 0
	if seats == 0 && e.Room(p) > 0 {
		seats, squeezed = e.Room(p), 1
	}
	ring, health := min(e.Ring, Far), e.Sane().Health
	o := offer{entry: e, name: hashName(e.ID), class: failoverClass[ring][squeezed]}
	// Health counts squared: a relay that loses a little should get much less.
	o.weight = float64(min(seats, limit)) * health * health
	if e.Shun > 0 {
		o.weight *= 1 - min(e.Shun, maxShun)
	}
	if p == NewCall {
		// New calls come a few at a time and can afford a refusal, so they fill the nearest region first.
		away := squeezed * int(squeezedDistance.Milliseconds())
		if ring != Home {
			away += max(e.RTTMs, 0)
		}
		o.class = min(int(ring)+away/int(sameDistance.Milliseconds()), classes-1)
	}
	switch {
	case health == 0 || e.Draining || e.Capacity == 0:
		o.class, o.weight = o.class+3*classes, 1
	case o.weight == 0: // full, but a seat may have come free since
		o.class, o.weight = o.class+2*classes, 1
	case health < PoorHealth: // its seats are free because calls have left it
		o.class += classes
	}
	return o
}

// A bid is an offer's draw for one call. The least cost in the least class wins.
type bid struct {
	offer
	cost float64
}

// bid draws from an exponential distribution whose rate is the weight, so
// that each offer is the least with a chance in proportion to its weight.
func (o offer) bid(seat uint32) bid {
	uniform := (float64(mix(o.name^mix(uint64(seat)))>>11) + 0.5) / (1 << 53)
	return bid{o, -math.Log(uniform) / o.weight}
}

func (b bid) compare(c bid) int {
	if b.class != c.class {
		return b.class - c.class
	}
	return cmp.Or(cmp.Compare(b.cost, c.cost), cmp.Compare(b.name, c.name))
}

// hashName is 64-bit FNV-1a.
func hashName(s string) uint64 {
	h := uint64(14695981039346656037)
	for i := range len(s) {
		h = (h ^ uint64(s[i])) * 1099511628211
	}
	return h
}

// mix is SplitMix64's finaliser.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// coarse keeps a share short on the wire.
func coarse(share float64) float64 { return math.Round(share*100) / 100 }
