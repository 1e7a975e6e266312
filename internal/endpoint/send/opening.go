package send

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// Joining takes a few kB, which queue on a thin link. So a network is in doubt if the first firstTrips round trips
// to any of the first firstRelays differ by unevenTrips. On 150 kbit/s they differ by about that, and on a wide line by half.
const (
	firstTrips, firstRelays = 4, 8
	unevenTrips             = 20 * time.Millisecond
)

// The other party's is in doubt if our greeting took slowGreeting longer to come back than probes, which are far smaller, would have.
const slowGreeting = 60 * time.Millisecond

// An opening is what joining has shown of our networks. A picture that starts on a guess would fill a thin link for seconds before any news came.
type opening struct {
	ways []trips
	// over says that some path has since been measured.
	over bool
	// greeted is until when the budget for greeting each party is spent.
	greeted [wire.MaxParties]forecast.Seconds
}

// trips are the first to one relay by one network.
type trips struct {
	network, relay string
	count          int
	least, most    time.Duration
}

// Timed takes a round trip to a relay.
func (s *Sender) Timed(t route.RoundTrip) {
	o, took := &s.opening, t.Returned-t.Sent
	if o.over || t.Relay == "" {
		return
	}
	i := slices.IndexFunc(o.ways, func(w trips) bool { return w.network == t.Network && w.relay == t.Relay })
	if i < 0 && len(o.ways) < firstRelays {
		o.ways = append(o.ways, trips{t.Network, t.Relay, 1, took, took})
	} else if i >= 0 && o.ways[i].count < firstTrips {
		w := &o.ways[i]
		w.count, w.least, w.most = w.count+1, min(w.least, took), max(w.most, took)
	}
}

// SetTrip takes the least time that a greeting has taken to come back from a party.
func (s *Sender) SetTrip(slot wire.Slot, trip time.Duration) { s.peers[slot].trip = trip }

// doubts reports whether a new receiver's path should be measured before it carries a picture.
func (o *opening) doubts(p *flight.Path, greeting time.Duration) bool {
	slow := p.Delay > 0 && greeting > 2*p.Delay+slowGreeting
	return slow || o.uneven(p.Network)
}

func (o *opening) uneven(network string) bool {
	return !o.over && slices.ContainsFunc(o.ways, func(w trips) bool { return w.network == network && w.most-w.least >= unevenTrips })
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
