package egress

import (
	"math"
	"math/bits"

	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/endpoint/leg"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A limit can be saved up for limitSaved. Video waits while it is spent VideoAhead, and sound audioAhead.
// So in any 10 s it is passed by about 4% at most. Control never waits.
const limitSaved, VideoAhead, audioAhead = 0.05, 0.22, 0.33

// A Limit is the most that an application lets be sent. The zero value is none.
type Limit struct {
	Rate leg.Rate
	// spent is until when it is.
	spent leg.Seconds
}

// Ahead is for how long the limit would be spent, after so many more bytes.
func (l *Limit) Ahead(now leg.Seconds, bytes float64) leg.Seconds {
	if l.Rate == 0 {
		return math.Inf(-1)
	}
	return max(l.spent-now, -limitSaved) + bytes/l.Rate
}

func (l *Limit) spend(now leg.Seconds, bytes int) {
	if l.Rate > 0 {
		l.spent = now + min(l.Ahead(now, float64(bytes)), 1)
	}
}

// Size is what a datagram takes of a data plan, but for TCP's acknowledgements and resends.
func Size(d wire.Datagram) int {
	const ipv6, tls = 20, 48 // beyond IPv4 and UDP
	size := len(d.Data) + wire.IPOverhead
	if d.Addr.Addr().Unmap().Is6() {
		size += ipv6
	}
	if d.TLS {
		size += tls
	}
	return size
}

// emit sends a datagram, and counts it against our limit and its receivers'.
func (s *Scheduler) emit(now leg.Seconds, d wire.Datagram, to wire.Mask, send func(wire.Datagram)) {
	size := Size(d)
	s.Sent += int64(size)
	s.Limit.spend(now, size)
	for slot := range wire.Slot(wire.MaxParties) {
		s.Limits[slot].spend(now, size*bits.OnesCount(uint(to&slot.Lanes())))
	}
	send(d)
}

// ahead is for how long our limit or a receiver's is spent.
func (s *Scheduler) ahead(now leg.Seconds, slot wire.Slot) leg.Seconds {
	return max(s.Limit.Ahead(now, 0), s.Limits[slot].Ahead(now, 0))
}

// within returns the receivers for which no limit is spent further than so.
func (s *Scheduler) within(now leg.Seconds, to flight.Set, most leg.Seconds) flight.Set {
	for slot := range to.All {
		if s.ahead(now, slot) > most {
			to &^= flight.Only(slot)
		}
	}
	return to
}

// mayProbe returns those of a probe's receivers whose limits have room for it. While a limit binds, the path in use need not be shown to be wider.
func (s *Scheduler) mayProbe(now leg.Seconds, it *Item, to flight.Set) flight.Set {
	if routes := s.Routes[it.By.Far.Lane.Slot()]; len(routes) > 0 && routes[0] == it.By {
		return s.within(now, to, 0)
	}
	return s.within(now, to, VideoAhead/2)
}

// overLimit returns the receivers whose own limits have no room for video.
func (s *Scheduler) overLimit(now leg.Seconds, to flight.Set) (over flight.Set) {
	for slot := range to.All {
		if s.Limits[slot].Ahead(now, 0) > VideoAhead {
			over |= flight.Only(slot)
		}
	}
	return over
}
