package seat

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/survey"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// announced is how much of its order a party tells the others.
	announced = 5
	// MaxViews keeps a Presence within one datagram.
	MaxViews = 10
)

// A View is what a party tells the others of one relay. A party lists them in its order.
type View struct {
	ID    string
	Addr  netip.AddrPort
	Addr6 netip.Addr
	// Invites asks the others to be seated there. Barred says that the party cannot be, and Shunned that the call has fled it.
	Invites, Barred, Shunned bool
	// Narrow says that only small packets get through it.
	Narrow bool
	// If Measured, Longer is by how much its round trip exceeds the first relay's.
	Measured bool
	Longer   time.Duration
	// Loss is how much more it loses than the best.
	Loss float64
	// Thin is one more than the thinSteps by which it is thinner than the best, or 0 from a party that does not offer feature.Legs.
	Thin uint8
}

// Find returns the view of a relay, or nil.
func Find(views []View, id string) *View {
	if i := slices.IndexFunc(views, func(v View) bool { return v.ID == id }); i >= 0 {
		return &views[i]
	}
	return nil
}

// SetViews takes what a peer says of the relays, or nil once it is no longer to be believed. It keeps the list, which must not change.
func (s *Seats) SetViews(peer wire.Slot, views []View) {
	if old := s.views[peer]; len(old) == len(views) && (len(old) == 0 || &old[0] == &views[0]) {
		return
	}
	s.views[peer], s.Due = views, 0
	for _, v := range views {
		if s.Named(v.ID) != nil {
			continue
		}
		if y := s.learn(table.Entry{ID: v.ID, Addr: v.Addr, Addr6: v.Addr6, Advice: table.Advice{Ring: table.Far}}); y != nil {
			y.Hearsay = s.config.Features.Has(feature.RelayedOnly)
		}
	}
}

func (s *Seats) anyView(y *Relay, test func(*View) bool) bool {
	for _, views := range s.views {
		if v := Find(views, y.ID()); v != nil && test(v) {
			return true
		}
	}
	return false
}

func (s *Seats) invited(y *Relay) bool { return s.anyView(y, func(v *View) bool { return v.Invites }) }

func (s *Seats) barredByPeer(y *Relay) bool {
	return s.anyView(y, func(v *View) bool { return v.Barred })
}

// Offers lists the relays at which a plan may ask for a seat.
func (s *Seats) Offers() []*Relay { return s.offers }

func (s *Seats) listOffers() {
	s.offers = s.offers[:0]
	for _, y := range s.order[:min(len(s.order), watched)] {
		if s.usable(y) && !s.Shunned(y) {
			s.offers = append(s.offers, y)
		}
	}
}

// Views appends ours to list. Measurements stay as they were in old until they have changed enough to matter.
func (s *Seats) Views(list, old []View) []View {
	for rank, y := range s.order {
		mayShun := !s.call.Led || s.move.refuge != nil
		v := View{ID: y.ID(), Addr: y.Addr(), Addr6: y.Addr6(), Barred: s.unreachable(y), Shunned: mayShun && s.Shunned(y) && y.Held()}
		v.Narrow = y == s.probes.narrow && s.Now < s.probes.narrowUntil
		seatLikely := y.seated() || s.search.refusals == 0
		v.Invites = y.claim == invite && !v.Barred && seatLikely
		promising := false
		if s.explorer != nil {
			promising = s.measure(&v, y, old)
		} else if rank < watched && !v.Barred && s.call.Begun {
			v.Longer, v.Measured = s.longer(y)
			v.Loss = s.lossier(y)
			if was := Find(old, y.ID()); was != nil && was.Measured && old[0].ID == s.order[0].ID() && (!v.Measured ||
				(v.Longer-was.Longer).Abs() < margin/2+was.Longer.Abs()/8 && math.Abs(v.Loss-was.Loss) < lossNoise) {
				v.Measured, v.Longer, v.Loss = true, was.Longer, was.Loss
			} else if !v.Measured {
				v.Loss = 0
			}
		}
		notable := v.Invites || v.Shunned || s.Now < y.excluded
		if room, worthTelling := len(list) < MaxViews, notable || promising; rank < announced || room && worthTelling {
			list = append(list, v)
		}
	}
	return list
}

// measure adds our findings to a view, and reports whether they favour the relay over the home.
func (s *Seats) measure(v *View, y *Relay, old []View) (promising bool) {
	home := s.order[0]
	if s.explorer.describe(v, y, home); !v.Measured {
		return false
	}
	// That a relay is nearer would draw the call, so it is not said until any fault of its route would have shown.
	b, f := s.bargain(y), s.explorer.about(y)
	if untried := f.Lacks != survey.Nothing && !b.urgent(); untried && f.Longer < -margin {
		v.Measured, v.Longer, v.Loss, v.Thin = false, 0, 0, 0
		return false
	}
	if was := Find(old, v.ID); was != nil && was.Measured && old[0].ID == home.ID() {
		sameDelay := (v.Longer - was.Longer).Abs() < margin/2+was.Longer.Abs()/8
		if sameDelay && math.Abs(v.fault()-was.fault()) < urgentFrom/2 {
			v.Longer, v.Loss, v.Thin = was.Longer, was.Loss, was.Thin
		}
	}
	return y != home && b.gain > 0
}
