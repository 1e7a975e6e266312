package egress

import (
	"net/netip"
	"slices"

	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A ceiling is a relay's limit on all that we send it, by any lane.
type ceiling struct {
	Limit
	relay string
	addr  netip.AddrPort
}

// Ceilings are those of the relays that have one. The zero value has none.
type Ceilings struct{ all []*ceiling }

// Follow replaces them. What is owed to a relay that stays is kept.
func (c *Ceilings) Follow(told []route.Ceiling) {
	for _, known := range c.all {
		known.Rate = 0
	}
	for _, t := range told {
		known := c.named(t.Relay)
		if known == nil {
			known = &ceiling{relay: t.Relay}
			c.all = append(c.all, known)
		}
		known.addr, known.Rate = t.Addr, 125*float64(t.Kbps)
	}
	c.all = slices.DeleteFunc(c.all, func(known *ceiling) bool { return known.Rate == 0 })
}

func (c *Ceilings) named(relay string) *ceiling {
	for _, known := range c.all {
		if known.relay == relay {
			return known
		}
	}
	return nil
}

// Any reports whether there is one.
func (c *Ceilings) Any() bool { return len(c.all) > 0 }

// On returns the ceiling on a path. If it has none, that is the zero Limit.
func (c *Ceilings) On(p *flight.Path) Limit {
	if known := c.named(p.Relay); known != nil {
		return known.Limit
	}
	return Limit{}
}

// spend counts a datagram as its relay will.
func (c *Ceilings) spend(now forecast.Seconds, d wire.Datagram) {
	for _, known := range c.all {
		if known.addr == d.Addr {
			known.Spend(now, len(d.Data)+wire.IPOverhead)
		}
	}
}

// Ceiling returns the one on a receiver's first path.
func (s *Scheduler) Ceiling(slot wire.Slot) Limit {
	if len(s.Routes[slot]) == 0 {
		return Limit{}
	}
	return s.Ceilings.On(s.Routes[slot][0])
}

// squeezed reports that one of the present paths has a ceiling. Sound then rides in no other packet, since a relay spares only those that hold nothing else.
func (s *Scheduler) squeezed() bool {
	return s.Ceilings.Any() && slices.ContainsFunc(s.paths, func(p *flight.Path) bool { return s.Ceilings.On(p).Rate > 0 })
}
