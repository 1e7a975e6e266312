package send

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/route"
)

// Chosen on random calls: see journal/hidden-queues.md.
const (
	// tellingWait is the least queue on the active path that another path's packet can be seen to share or miss.
	tellingWait = 12 * time.Millisecond
	// Two waits match if they differ by less than matchWithin and a fifth.
	matchWithin = 6 * time.Millisecond
	// A leg holds the queue if more than blamed of its last tellingPackets matched.
	tellingPackets = 5
	blamed         = 0.4
	// What a leg has carried fades over widestMemory. It has room for a copy if that is nearlyTwo times the rate now.
	widestMemory = 100 * time.Second
	nearlyTwo    = 1.8
)

// bottlenecks says which legs hold the queue. When only one party has two networks, its
// paths still share the other party's link. If that is the thin one, a second copy or a move only adds to the queue.
type bottlenecks map[route.Leg]blame

// blame is the share of the active path's wait that packets on other paths through a leg met too.
type blame struct {
	share   float64
	packets int
	// widest is the most, in natural logs, that any path through the leg has lately carried.
	widest float64
}

func (b bottlenecks) holds(leg route.Leg) bool { return b[leg].share > blamed }

// sharesBottleneck reports whether what one path sends would hold up the other.
func (p *path) sharesBottleneck(other *path) bool {
	return p.sameLinks(other) || p.Near == other.Near && p.bottlenecks.holds(p.Near) || p.Far == other.Far && p.bottlenecks.holds(p.Far)
}

// widen takes what a path has shown of both its legs.
func (b bottlenecks) widen(c *path, passed time.Duration) {
	for _, leg := range [...]route.Leg{c.Near, c.Far} {
		known := b[leg]
		known.widest = max(known.widest-float64(passed)/float64(widestMemory), logRate(c.survey.rate))
		b[leg] = known
	}
}

// roomBeside reports whether any leg that two paths have in common has been seen to carry nearly two copies
// of what the other does. Without that proof a copy may halve the other's rate, which would call for more copies.
func (p *path) roomBeside(other *path) bool {
	need := logRate(nearlyTwo * other.survey.rate)
	return (p.Near != other.Near || p.bottlenecks[p.Near].widest >= need) && (p.Far != other.Far || p.bottlenecks[p.Far].widest >= need)
}

// locate takes one of the scout's packets that arrived on a path with one leg in common with the active one.
func (p *peer) locate(c *path, s *forecast.Packet) {
	from := p.active
	if from == nil || (c.Near == from.Near) == (c.Far == from.Far) {
		return
	}
	least, known := from.forecast.Least()
	// When the active path's packets would have to leave and arrive, to reach the common leg just as this one did.
	leg, left, due := c.Near, s.Sent, s.Sent+least
	if c.Far == from.Far {
		leg, due = c.Far, s.Sent+c.survey.quickest
		left = due - least
	}
	ahead := p.lastSentBy(from, left)
	if !known || ahead == nil {
		return
	}
	b, waited := p.bottlenecks[leg], s.Arrival-s.Sent-c.survey.quickest
	switch expected := ahead.Arrival - due; {
	case ahead.Fate == forecast.InFlight && p.reportAt-due > waited+ownQueue, ahead.Fate == forecast.Arrived && expected > 2*waited+ownQueue:
		b.share, b.packets = 0, 1 // it went straight past a long queue
	case ahead.Fate == forecast.Arrived && expected > tellingWait:
		matched := 0.0
		if (waited - expected).Abs() < matchWithin+expected/5 {
			matched = 1
		}
		b.packets = min(b.packets+1, tellingPackets)
		b.share += (matched - b.share) / float64(max(b.packets, 2))
	}
	p.bottlenecks[leg] = b
}

// lastSentBy returns the last packet that left on a path by the given time, or nil.
func (p *peer) lastSentBy(on *path, at time.Duration) *forecast.Packet {
	for _, s := range slices.Backward(p.sent) {
		if s.on == on && s.Sent <= at {
			return s.Packet
		}
	}
	return nil
}
