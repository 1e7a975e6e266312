package egress

import (
	"math"
	"math/bits"

	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/usage"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A limit can be saved up for limitSaved. Video waits while it is spent VideoAhead, sound is dropped from audioAhead, and from
// peersAhead so is all else but what keeps our seats. So in any 10 s it is passed by under 5%.
const limitSaved, VideoAhead, audioAhead, peersAhead = 0.05, 0.22, 0.33, 0.38

// A Limit is the most that an application or a relay lets be sent. The zero value is none.
type Limit struct {
	Rate forecast.Rate
	// spent is until when it is.
	spent forecast.Seconds
}

// Ahead is for how long the limit would be spent, after so many more bytes.
func (l Limit) Ahead(now forecast.Seconds, bytes float64) forecast.Seconds {
	if l.Rate == 0 {
		return math.Inf(-1)
	}
	return max(l.spent-now, -limitSaved) + bytes/l.Rate
}

// Spend counts bytes against it.
func (l *Limit) Spend(now forecast.Seconds, bytes int) {
	if l.Rate > 0 {
		l.spent = now + min(l.Ahead(now, float64(bytes)), 1)
	}
}

// emit sends a datagram, and counts it against our limit and its receivers'.
func (s *Scheduler) emit(now forecast.Seconds, d wire.Datagram, to wire.Mask, send func(wire.Datagram)) {
	s.Usage.Sent(d)
	s.Limit.Spend(now, usage.Size(d))
	s.Ceilings.spend(now, d)
	for slot := range wire.Slot(wire.Places) {
		s.Limits[slot].Spend(now, usage.PlainSize(d)*bits.OnesCount(uint(to&slot.Lanes())))
	}
	d.Thrifty = s.Usage.Thrifty
	send(d)
}

// ahead is for how long our limit, a receiver's or the ceiling on its path is spent.
func (s *Scheduler) ahead(now forecast.Seconds, slot wire.Slot) forecast.Seconds {
	return max(s.Limit.Ahead(now, 0), s.Limits[slot].Ahead(now, 0), s.Ceiling(slot).Ahead(now, 0))
}

// Spent reports that our limit or a receiver's has had more than video may take.
func (s *Scheduler) Spent(now forecast.Seconds, slot wire.Slot) bool {
	return s.ahead(now, slot) > VideoAhead
}

// within returns the receivers for which no limit is spent further than so.
func (s *Scheduler) within(now forecast.Seconds, to flight.Set, most forecast.Seconds) flight.Set {
	for slot := range to.All {
		if s.ahead(now, slot) > most {
			to &^= flight.Only(slot)
		}
	}
	return to
}

// mayProbe returns those of a probe's receivers whose limits have room for it. While a limit binds, the path in use need not be shown to be wider.
func (s *Scheduler) mayProbe(now forecast.Seconds, it *Item, to flight.Set) flight.Set {
	switch routes := s.Routes[it.By.Far.Lane.Slot()]; {
	case len(routes) == 0:
	case routes[0] == it.By:
		return s.within(now, to, 0)
	case routes[0].Metered && !it.By.Metered: // it is worth some of a picture at the floor, which keeps a limit spent for half of VideoAhead
		return s.within(now, to, VideoAhead*3/4)
	}
	return s.within(now, to, VideoAhead/2)
}

// overLimit returns the receivers whose own limits or windows have no room for video.
func (s *Scheduler) overLimit(now forecast.Seconds, to flight.Set) (over flight.Set) {
	for slot := range to.All {
		if s.Limits[slot].Ahead(now, 0) > VideoAhead || s.Windows[slot].Full() {
			over |= flight.Only(slot)
		}
	}
	return over
}

// exhausted reports that limits have no room for any packet to any of some lanes.
func (s *Scheduler) exhausted(now forecast.Seconds, to wire.Mask) bool {
	for slot := range wire.Slot(wire.Places) {
		if to&slot.Lanes() != 0 && s.ahead(now, slot) <= peersAhead {
			return false
		}
	}
	return to != 0
}
