package send

import (
	"math"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// Joining takes a few kB, which queue on a thin link. So a network is in doubt if the first firstTrips round trips to its nearest
// relay differ by unevenTrips, and one was slowTrip longer than the network's quickest. Only firstServers are followed.
const (
	firstTrips, firstServers = 4, 8
	unevenTrips, slowTrip    = 20 * time.Millisecond, 70 * time.Millisecond
)

// The other party's is in doubt if our greeting took slowGreeting longer to come back than probes, which are far smaller, would have.
const slowGreeting = 70 * time.Millisecond

// An opening is what joining has shown of our networks. A picture that starts on a guess would fill a thin link for seconds before any news came.
type opening struct {
	ways  []trips
	pairs [wire.LanesPerParty]pairs
	// over says that some path has since been measured.
	over bool
	// greeted is until when the budget for greeting each party is spent.
	greeted [wire.MaxParties]forecast.Seconds
}

// trips are the first by one network to one relay, or to the mirrors.
type trips struct {
	network, relay string
	count          int
	least, most    time.Duration
}

// Timed takes a round trip to a relay, or to a mirror.
func (s *Sender) Timed(t route.RoundTrip) {
	o, took := &s.opening, t.Returned-t.Sent
	if o.over {
		return
	}
	i := slices.IndexFunc(o.ways, func(w trips) bool { return w.network == t.Network && w.relay == t.Relay })
	if i < 0 && len(o.ways) < firstServers {
		o.ways = append(o.ways, trips{t.Network, t.Relay, 1, took, took})
	} else if i >= 0 && o.ways[i].count < firstTrips {
		w := &o.ways[i]
		w.count, w.least, w.most = w.count+1, min(w.least, took), max(w.most, took)
	}
}

// pairs follows how far apart a relay's first packets arrive by one lane. Greetings often come two at once.
type pairs struct {
	relay string
	// The last one had clock in its stamp, and arrived at at.
	clock uint32
	at    time.Duration
	// stretched says that two have come at a thin link's rate, and quick that two have come much faster.
	stretched, quick bool
}

// Arrived takes any authentic packet from a party, of so many bytes on the wire.
func (s *Sender) Arrived(now time.Duration, by route.Path, stamp wire.Stamp, bytes int) {
	const leastBytes, stretch = 150, 3 // a smaller one takes too little time to tell from jitter
	if s.opening.over || by.Relay == "" {
		return
	}
	p := &s.opening.pairs[by.Near.Lane%wire.LanesPerParty]
	if gap := now - p.at; p.at != 0 && bytes >= leastBytes {
		together := by.Relay == p.relay && stretch*time.Duration(stamp.Clock-p.clock)*wire.StampTick < gap
		p.stretched = p.stretched || together && float64(bytes) < pauseUnder*gap.Seconds()
		p.quick = p.quick || float64(bytes) > 2*pauseUnder*gap.Seconds()
	}
	p.relay, p.clock, p.at = by.Relay, stamp.Clock, now
}

// SetTrip takes the least time that a greeting has taken to come back from a party.
func (s *Sender) SetTrip(slot wire.Slot, trip time.Duration) { s.peers[slot].trip = trip }

// doubts reports whether a new receiver's path should be measured before it carries a picture.
func (o *opening) doubts(p *flight.Path, greeting time.Duration) bool {
	slow := p.Delay > 0 && greeting > 2*p.Delay+slowGreeting
	own := &o.pairs[p.Near.Lane%wire.LanesPerParty]
	return slow || !o.over && !own.quick && (own.stretched || o.uneven(p.Network))
}

func (o *opening) uneven(network string) bool {
	var nearest trips
	quickest := time.Duration(math.MaxInt64)
	for _, w := range o.ways {
		if w.network != network {
			continue
		}
		if quickest = min(quickest, w.least); w.relay != "" && (nearest.count == 0 || w.least < nearest.least) {
			nearest = w
		}
	}
	return !o.over && nearest.most-nearest.least >= unevenTrips && nearest.most-quickest >= slowTrip
}

// Greetings are repeated far oftener than a round trip, at about 60 kbit/s. Where the link may be thin, they keep to greetingRate beyond greetingBurst.
const greetingRate, greetingBurst = 10_000 / 8, 600.0

// MayGreet reports whether a packet of the handshake with a party may go by a network, and if so counts it. One that may not is repeated in any case.
func (s *Sender) MayGreet(now time.Duration, slot wire.Slot, network string, bytes int) bool {
	if !s.peers[slot].thin.paused() && !s.opening.uneven(network) {
		return true
	}
	spent := &s.opening.greeted[slot]
	if *spent > now.Seconds()+greetingBurst/greetingRate {
		return false
	}
	*spent = max(*spent, now.Seconds()) + float64(bytes+wire.IPOverhead)/greetingRate
	return true
}
