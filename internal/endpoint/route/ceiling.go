package route

import "net/netip"

// CeilingKbps returns the most that our relays let us send them, or 0 for no limit.
func (r *Router) CeilingKbps() int { return r.seats.CeilingKbps() }

// A Ceiling is the most that one relay lets us send it.
type Ceiling struct {
	Relay string
	Addr  netip.AddrPort
	Kbps  int
}

// Ceilings appends those of the relays that seat us.
func (r *Router) Ceilings(all []Ceiling) []Ceiling {
	for y, kbps := range r.seats.Ceilings {
		all = append(all, Ceiling{y.ID(), y.Addr(), kbps})
	}
	return all
}

// SparesSound reports whether packets of sound are to be marked for a relay.
func (r *Router) SparesSound(relay string) bool { return r.seats.SparesSound(relay) }
