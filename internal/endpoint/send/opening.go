package send

import (
	"cmp"
	"time"

	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// This file is what setting a call up shows of its links. A picture that starts on a guess fills a thin link for seconds before
// any news comes. So a path is measured first if either party's link has been slow with the few kB that setting up takes.
// All this needs Controller.WaryStart.

const ( // see journal/sound-first.md
	// Joining takes joinTrips round trips, and slowJoin more at 150 kbit/s. More than stalledJoin is no thin link, but an outage.
	joinTrips             = 3
	slowJoin, stalledJoin = 150 * time.Millisecond, 2500 * time.Millisecond
	// At that rate, a greeting takes slowGreeting longer to come back than probes do, which are far smaller.
	slowGreeting = 70 * time.Millisecond
)

// An opening is how our own joining went.
type opening struct {
	// first is the first round trip by the slowest network, which began with the join. A relay is first asked once that has ended.
	first route.RoundTrip
	// slow says that it took long, until some path has been measured. Over says that it has ended.
	slow, over bool
	// nearest and farthest bound the first round trips to relays.
	nearest, farthest time.Duration
	// greeted is until when the budget for greeting each party is spent.
	greeted [wire.Places]forecast.Seconds
}

// Timed takes a round trip to a relay, or to a coordinator's mirror.
func (s *Sender) Timed(t route.RoundTrip) {
	o := &s.opening
	if !s.Controller.WaryStart {
		return
	}
	if took := t.Returned - t.Sent; t.Relay != "" && t.Sent < o.first.Sent+stalledJoin {
		o.nearest, o.farthest = min(cmp.Or(o.nearest, took), took), max(o.farthest, took)
	}
	slower := t.Network != o.first.Network && t.Returned-t.Sent > o.first.Returned-o.first.Sent
	switch {
	case o.over:
	case t.Relay == "" && (o.first.Returned == 0 || slower):
		o.first = t
	case t.Relay != "":
		excess := t.Sent - o.first.Sent - joinTrips*(o.first.Returned-o.first.Sent)
		o.over, o.slow = true, o.first.Returned != 0 && excess > slowJoin && excess < stalledJoin
	}
}

// SetTrip takes the least time that a greeting has taken to come back from a party.
func (s *Sender) SetTrip(slot wire.Slot, trip time.Duration) { s.peers[slot].trip = trip }

// doubts reports whether a new receiver should be measured before it is sent a picture. Its greeting may have taken any of its paths, or a relay that has none yet.
func (o *opening) doubts(p *peer) bool {
	var longest time.Duration
	for _, path := range p.all {
		if longest = max(longest, path.Delay); path.TLS { // a new connection takes round trips of its own
			return o.slow
		}
	}
	return o.slow || longest > 0 && p.trip > 2*longest+o.farthest-o.nearest+slowGreeting
}

// Greetings are repeated far oftener than a round trip, at about 60 kbit/s. Where the link may be thin, they keep to greetingRate beyond greetingBurst.
const greetingRate, greetingBurst = 10_000 / 8, 600.0

// MayGreet reports whether a packet of the handshake with a party may go, and if so counts it. One that may not is repeated in any case.
func (s *Sender) MayGreet(now time.Duration, slot wire.Slot, bytes int) bool {
	if doubted := s.peers[slot].thin.paused() || s.opening.slow; !doubted || !s.Controller.WaryStart {
		return true
	}
	spent := &s.opening.greeted[slot]
	if *spent > now.Seconds()+greetingBurst/greetingRate {
		return false
	}
	*spent = max(*spent, now.Seconds()) + float64(bytes+wire.IPOverhead)/greetingRate
	return true
}
