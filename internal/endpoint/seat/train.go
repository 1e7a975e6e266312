package seat

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// This file sends the trains that tell a policer on a route from one on the access link.

// sendTrain sends what is due of one, and begins the next.
func (s *Seats) sendTrain(prospects []prospect, send func(wire.Datagram)) {
	x := s.explorer
	if _, _, _, going := x.trains.Next(); !going && x.trains.Wanted(s.Now, x.Survey.Reached(), x.fare) && s.mayAsk() {
		if y := s.untried(prospects); y != nil && s.readyForTrain(y, send) {
			x.trains.Begin(s.Now, y.topic(), x.fare)
		}
	}
	for {
		to, at, echo, going := x.trains.Next()
		if !going || !s.Reached(at) {
			return
		}
		y := first(s.order, func(y *Relay) bool { return y.topic() == to })
		if interrupted := s.Now > at+2*fareEvery; interrupted || y == nil || y.Link(x.lane) == nil {
			x.trains.Drop()
			return
		}
		k := y.Link(x.lane)
		s.request(y, k, wire.Gauge{Cookie: k.cookie, Size: wire.BaseDatagram, Echo: echo}, send)
		x.trains.Sent(s.Now, k.counter)
		if _, _, _, going = x.trains.Next(); !going {
			s.survey(s.order[0], 0, send) // their answers show that the train's have come
			s.survey(y, 0, send)
		}
	}
}

// untried returns the relay whose turn it is, nearest first, unless one has passed. From a direct path the home comes first.
func (s *Seats) untried(prospects []prospect) (next *Relay) {
	x := s.explorer
	if home := s.order[0]; x.fare.Trip != 0 {
		prospects = append([]prospect{{Relay: home, detour: -1}}, prospects...)
	}
	if slices.ContainsFunc(prospects, func(p prospect) bool { return x.trains.Passed(s.Now, p.topic()) }) {
		return nil
	}
	var soonest time.Duration
	for _, p := range prospects {
		at, stands := x.trains.Tried(s.Now, p.topic())
		if turn, free := at+p.detour, p.gauges() && !stands; free && (next == nil || turn < soonest) {
			next, soonest = p.Relay, turn
		}
	}
	return next
}

// readyForTrain reports that y has given us a cookie, and asks for one if not.
func (s *Seats) readyForTrain(y *Relay, send func(wire.Datagram)) bool {
	if k := y.Link(s.explorer.lane); k != nil && k.hasCookie(s.Now+time.Second) {
		return true
	}
	if s.Now >= y.surveyed+probeEvery {
		s.survey(y, 0, send)
	}
	return false
}

// gauged takes the reply to a Gauge, and reports whether it was awaited.
func (x *explorer) gauged(now time.Duration, y *Relay, counter uint32, m wire.GaugeReply) bool {
	echo := m.Size > wire.LeastGaugeReply
	return x.trains.Gauged(y.topic(), counter, m.Cookie.Clock, echo) || x.Gauged(now, y.topic(), counter, m.Cookie.Clock, echo)
}
