package survey

import (
	"math"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// No round crosses a direct path, so its media stands for them. That is a rougher measure: its rate may be a guess that is too low, and
// its news is a round trip old. So it takes more to blame the route, and above all that the Probes are spared what the media meets.

const (
	// The media has met a queue once it waits directQueue. A Probe shared that if it waited a part of sharedQueue as long.
	directQueue, sharedQueue = 40 * time.Millisecond, 0.33
	// The queue is the route's if sparedRounds were spared it, and as many for each that was not.
	sparedRounds = 3
	// A route that is slower by under directSlower may only seem so, by the age of the news.
	directSlower = 150 * time.Millisecond
	// The media's loss is an estimate too, so it takes directSure standard deviations.
	directSure = 3.0
)

// Bypass finds how the leg to the home differs from a direct path that fares so.
// That path crosses the peer's access link too, so the relay is the better way only if the peer finds the same of its own leg.
func (s *Survey) Bypass(now time.Duration, home wire.Topic, fare Fare) (f Finding) {
	var t tally
	expected, variance := 0.0, 0.0 // of the probes lost, were they as lossy as the path
	nearest, spared, shared := s.least(home), 0, 0
	for i := len(s.trips) - 1; i >= 0 && s.trips[i].sent >= now-memory; i-- {
		trip := &s.trips[i]
		if trip.relay != home || !trip.answered() && trip.sent >= s.reached {
			continue
		}
		// The path must have done badly both then and now, or the access link may have changed in between.
		then := trip.direct
		lost := min(fare.BothWays, float64(then.loss))
		if t.rounds, expected, variance = t.rounds+1, expected+lost, variance+lost*(1-lost); !trip.answered() {
			t.losses++
			continue
		}
		if waited := trip.took() - nearest; trip.took() < heldBack {
			t.longer.add(min(trip.took()+waited-min(fare.Trip, then.trip), 0))
			if then.queue >= directQueue && float64(waited) < sharedQueue*float64(then.queue) {
				spared++
			} else if then.queue >= directQueue {
				shared++
			}
		}
		t.addDirectRates(trip, fare)
	}
	if t.longer.n > 0 {
		t.seemed = min(nearest-fare.Trip, 0)
	}
	if t.findDelay(&f); f.Longer > -directSlower {
		f.Longer = 0
	}
	// With replies held back there is no telling what they met.
	routes := spared >= sparedRounds*max(shared, 1) || nearest >= heldBack
	if routes || shared == 0 && fare.steady() {
		t.findRate(&f, fare)
	}
	if fare.Queue >= directQueue && spared+shared < sparedRounds {
		f.Hints = max(f.Hints, Probes)
	} else if routes && t.rates[Up].n < gaugedRounds {
		f.Hints = Gauges
	}
	switch spared, rounds := expected-float64(t.losses), float64(t.rounds); {
	case spared > directSure*math.Sqrt(variance):
		f.Lossier = -spared / rounds
	case LossPrice*spared/2 > 2*hint*rounds:
		f.Hints = max(f.Hints, Probes)
	}
	return f
}

// addDirectRates sets a round's Gauge against how long the direct path would have taken over it.
func (t *tally) addDirectRates(trip *trip, fare Fare) {
	for way, size := 0, float64(trip.size); way < len(t.rates); way++ {
		if by, known := trip.ownStretch(way); known && fare.Rate[way] > 0 && fare.Policed[way] == 0 {
			rate := max(fare.Rate[way], float64(trip.direct.rate[way]))
			t.rates[way].add(stretch{size, by, time.Duration(size / rate * float64(time.Second))})
		}
	}
}

// steady reports that the thinner direction holds to its rate, as a bottleneck does and a guess does not.
func (f Fare) steady() bool {
	const most = 0.05
	way := Up
	if f.thin(Down) > f.thin(Up) {
		way = Down
	}
	return f.Spread[way] < most
}

// Gain is what a frame would gain by the relay, in place of a direct path that fares so.
func (f Finding) Gain(direct Fare) float64 {
	sooner := Lateness(direct.Trip) - Lateness(direct.Trip+f.Longer) - DelayPrice*f.Longer.Seconds()
	return sooner - LossPrice*f.Lossier/2 - f.Thinner
}
