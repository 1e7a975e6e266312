package relay

import (
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// A call costs what its streams do. Each party sends its media once, and the relay sends each of the others a copy,
// at a price that depends on the way that the packets take. journal/admit-by-cost.md has the measurements.

// Traffic is what a relay sends in a second. Bits count whole IP packets.
type Traffic struct{ Packets, Bits float64 }

// A Cost is what some calls take of a machine: its cores, and its network.
type Cost struct {
	Cores float64
	Traffic
}

// plus returns c with so many times another added.
func (c Cost) plus(times float64, o Cost) Cost {
	return Cost{c.Cores + times*o.Cores, Traffic{c.Packets + times*o.Packets, c.Bits + times*o.Bits}}
}

// times multiplies each part.
func (c Cost) times(cores, packets, bits float64) Cost {
	return Cost{cores * c.Cores, Traffic{packets * c.Packets, bits * c.Bits}}
}

// above returns by how much c exceeds another, in each part that does.
func (c Cost) above(o Cost) Cost {
	return Cost{max(c.Cores-o.Cores, 0), Traffic{max(c.Packets-o.Packets, 0), max(c.Bits-o.Bits, 0)}}
}

func (c Cost) parts() [3]float64 { return [...]float64{c.Cores, c.Packets, c.Bits} }

// A Way is how a party's packets pass through the machine.
type Way uint8

// The ways, cheapest first.
const (
	// ByKernel is UDP in a call that has no other way, which an Offload forwards by itself.
	ByKernel Way = iota
	// ByProcess is UDP in any other call.
	ByProcess
	ByEnvelope
	ByTLS
	ByWebSocket
	ways
)

func (p Peer) way() Way {
	switch {
	case p.TLS && p.Browser:
		return ByWebSocket
	case p.TLS:
		return ByTLS
	case p.Browser:
		return ByEnvelope
	}
	return ByKernel
}

// Prices are the time that a core takes to send a packet by each way.
type Prices [ways]time.Duration

// inwardShare is the price of a packet that comes in, against one that goes out. It fits calls of two and of four.
const inwardShare = 0.5

func (p *Prices) cores(w Way, in, out float64) float64 {
	return p[w].Seconds() * (inwardShare*in + out)
}

// The population's calls have two, three and four parties as 75 to 17 to 8.
const typicalParties, typicalStreams = 2.33, 3.48

// TypicalCall is what a relay sends for one call of the population, on average.
var TypicalCall = Traffic{Packets: 1040, Bits: 6.7e6}

// A flow is one party's media: the packets that come from it in a second, and what goes on to each of the others.
type flow struct {
	in  float64
	out Traffic
}

var (
	// More comes in than goes to any one receiver, since a sender may have several layers.
	pictureFlow = flow{841 / typicalParties, Traffic{TypicalCall.Packets / typicalStreams, TypicalCall.Bits / typicalStreams}}
	// soundFlow has feedback in it too.
	soundFlow = flow{100, Traffic{100, 110e3}}
	// floorFlow is under the lowest ceiling. Packets shrink more than they thin out: each frame takes one, and sound and feedback go on.
	floorFlow = flow{115, Traffic{105, 1000 * leastKbps}}
)

// A bill is what some calls cost at full rate, and under the lowest ceiling. For parties that obey none, the two are the same.
type bill struct{ full, least Cost }

func (b bill) plus(times float64, o bill) bill {
	return bill{b.full.plus(times, o.full), b.least.plus(times, o.least)}
}

// at returns the cost at a sharpness. Cores go by packets.
func (b bill) at(s sharpness) Cost {
	return b.full.plus(1, b.full.above(b.least).times(s.Packets-1, s.Packets-1, s.Bits-1))
}

// streams returns the bill for so many of a sender's flows coming in by a way, and so many copies going out by it.
func (p *Prices) streams(w Way, sender member, in, out float64) bill {
	cost := func(f flow) Cost {
		return Cost{Cores: p.cores(w, in*f.in, out*f.out.Packets)}.plus(out, Cost{Traffic: f.out})
	}
	switch {
	case sender.soundOnly:
		return bill{cost(soundFlow), cost(soundFlow)}
	case sender.obeys:
		return bill{cost(pictureFlow), cost(floorFlow)}
	}
	return bill{cost(pictureFlow), cost(pictureFlow)}
}

// Typical returns the cost of a typical call whose parties all take one way.
func (p *Prices) Typical(w Way) Cost { return p.typical(member{way: w}).full }

// typical returns the bill for a typical call whose parties are all like one.
func (p *Prices) typical(m member) bill {
	return p.streams(m.way, member{obeys: m.obeys}, typicalParties, typicalStreams)
}

// A cast has a call's parties, by slot.
type cast [wire.Places]member

// A member may use any of its lanes, so it counts by the dearest.
type member struct {
	present bool
	way     Way
	// obeys is set if it keeps under a ceiling, and soundOnly if its slot has no picture.
	obeys, soundOnly bool
}

// cast returns those who are seated or listening. It needs the seat's lock.
func (s *seat) cast() (c cast) {
	for m := s.seated | s.listening; m != 0; m &= m - 1 {
		c = c.with(first(m).Slot(), s.lane(first(m)).peer, s.parties[first(m).Slot()].obeys)
	}
	return c
}

func (c cast) with(slot wire.Slot, at Peer, obeys bool) cast {
	c[slot] = member{true, max(c[slot].way, at.way()), obeys, slot.Extra()}
	if slot.Extra() { // which no Offload seats
		c[slot].way = max(c[slot].way, ByProcess)
	}
	return c
}

// size returns how many parties there are, and the dearest way among them.
func (c *cast) size() (parties int, dearest Way) {
	for _, m := range c {
		if m.present {
			parties, dearest = parties+1, max(dearest, m.way)
		}
	}
	return parties, dearest
}

// wayBeside returns the one that a party's packets take, in a call with the given dearest.
func (m member) wayBeside(dearest Way) Way { return max(m.way, min(dearest, ByProcess)) }

// call returns what a call is booked for. A party that is alone stands for a typical call of its kind, since the others are on their way.
func (p *Prices) call(c cast) (b bill) {
	parties, dearest := c.size()
	for from, sender := range c {
		if !sender.present {
			continue
		} else if parties == 1 {
			return p.typical(sender)
		}
		b = b.plus(1, p.streams(sender.wayBeside(dearest), sender, 1, 0))
		for to, receiver := range c {
			if receiver.present && to != from {
				b = b.plus(1, p.streams(receiver.wayBeside(dearest), sender, 0, 1))
			}
		}
	}
	return b
}

// mediaShare is the part of a call's packets that are Media, which is all that tallies count.
const mediaShare = 0.85

// spent returns the cores' time, in seconds, that a seat's packets took between the last two surveys.
func (p *Prices) spent(s *seat) (seconds float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.cast()
	_, dearest := c.size()
	for slot, party := range s.parties {
		var in, out float64
		for m := s.seated & wire.Slot(slot).Lanes(); m != 0; m &= m - 1 {
			in, out = float64(party.came), out+float64(s.lane(first(m)).downlink.sent)
		}
		seconds += p.cores(c[slot].wayBeside(dearest), in, out)
	}
	return seconds / mediaShare
}
