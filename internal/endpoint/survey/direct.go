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
	expected, variance := 0.0, 0.0 // of the probes lost, were they as lossy as the path
	for i := len(s.trips) - 1; i >= 0 && s.trips[i].sent >= now-memory; i-- {
		trip := &s.trips[i]
		if trip.relay != home || !trip.answered() && trip.sent >= s.reached {
			continue
		}
		// The path must have done badly both then and now, or the access link may have changed in between.
		then := trip.direct
		passes := 1 - min(fare.Loss, float64(then.loss))
		lost := 1 - passes*passes
		if t.rounds, expected, variance = t.rounds+1, expected+lost, variance+lost*(1-lost); !trip.answered() {
			t.losses++
			continue
		}
		if trip.took() < heldBack {
			t.longer.add(min(trip.took()-min(fare.Trip, then.trip), 0))
		}
		for way, size := 0, float64(trip.size); way < len(t.rates); way++ {
			if by, known := trip.ownStretch(way); known && fare.Rate[way] > 0 {
				t.rates[way].add(stretch{size, by, time.Duration(size / max(fare.Rate[way], float64(then.rate[way])) * float64(time.Second))})
			}
		}
	}
	if t.longer.n > 0 {
		t.seemed = min(s.least(home)-fare.Trip, 0)
	}
	t.findDelay(&f)
	t.findRate(&f, fare)
	switch spared, rounds := expected-float64(t.losses), float64(t.rounds); {
	case spared > sureLoss*math.Sqrt(variance):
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
