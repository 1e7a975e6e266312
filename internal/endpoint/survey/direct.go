package survey

import (
	"math"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// Bypass finds how the leg to the home differs from a direct path that fares so, whose media stands for its rounds.
// That path crosses the peer's access link too, so the relay is the better way only if the peer finds the same of its own leg.
func (s *Survey) Bypass(now time.Duration, home wire.Topic, fare Fare) (f Finding) {
	var t tally
	for i := len(s.trips) - 1; i >= 0 && s.trips[i].sent >= now-memory; i-- {
		switch trip := &s.trips[i]; {
		case trip.relay != home:
		case trip.answered():
			if t.rounds++; t.longer.n < agreeing && trip.took() < heldBack {
				// Only a probe that was sent since the path turned late shows that the access link is not the cause.
				t.longer.add(min(trip.took()-min(fare.Trip, trip.direct.trip), 0))
			}
			if stretch, known := trip.out(); known && fare.Up > 0 {
				direct := max(fare.Up, trip.direct.rate)
				t.thinner[0].add(-thinness(direct, fare.rateOf(float64(trip.size), stretch)/(1+leastWider/2)))
			}
		case trip.sent < s.reached:
			t.rounds, t.losses = t.rounds+1, t.losses+1
		}
	}
	if t.longer.n > 0 {
		t.seemed = min(s.least(home)-fare.Trip, 0)
	}
	t.findDelay(&f)
	t.findRate(&f, fare)
	// A probe crosses the leg twice.
	expected, rounds := 1-(1-fare.Loss)*(1-fare.Loss), float64(t.rounds)
	switch spared := expected*rounds - float64(t.losses); {
	case spared >= sureLoss*math.Sqrt(rounds*expected*(1-expected)) && t.rounds >= agreeing:
		f.Lossier = -spared / rounds
	case LossPrice*spared/2 > 2*hint*rounds:
		f.Hints = max(f.Hints, Probes)
	}
	return f
}

// Gain is what a frame would gain by the relay, in place of a direct path that fares so.
func (f Finding) Gain(direct Fare) float64 {
	sooner := Lateness(direct.Trip) - Lateness(direct.Trip+f.Longer) - DelayPrice*f.Longer.Seconds()
	return sooner - LossPrice*f.Lossier/2 - f.Thinner
}
