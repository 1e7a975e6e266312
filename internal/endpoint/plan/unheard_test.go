package plan

import (
	"testing"

	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/endpoint/leg"
)

func TestACopyBehindTheSameLinksLeavesEachHalfTheRoom(t *testing.T) {
	copied := func(network int) float64 {
		other := direct(network, 1000, 0)
		other.Up, other.Uplink, other.Upload = steady(20000, 0), network, 9
		s := &Situation{Rejoin: 1, Audience: flight.Only(0)}
		s.Receivers[0] = by(direct(0, 1000, 0), other)
		s.Prepare()
		p := Plan{cost: [...]float64{1, 1, 1}}
		p.To[0].Copy = 1
		s.settle(&p)
		return p.gets(0)
	}
	within(t, "the bitrate, over that with a copy between other networks", copied(0)/copied(1), 0.35, 0.7)
}

func TestOldNewsOfARadioIsLessSureButThatOfASteadyLegIsNot(t *testing.T) {
	low := func(spread float64, age leg.Seconds) leg.Rate {
		q, f := leg.NewQueue(leg.Guess()), new(leg.Forecast)
		q.Spread = spread
		q.Quiet(0, "")
		q.Charge(&leg.Packet{Bytes: 100})
		q.Forecast(age, leg.Doubt{}, f)
		return f.Futures[leg.Low].Rate
	}
	within(t, "a radio's low rate after 0.3 s, over that after 0.1", low(0.2, 0.3)/low(0.2, 0.1), 1, 1)
	within(t, "that after 3 s", low(0.2, 3)/low(0.2, 0.1), 0.5, 0.8)
	within(t, "that after 20 s", low(0.2, 20)/low(0.2, 0.1), 0.5, 0.8)
	within(t, "a steady leg's after 3 s", low(0, 3)/low(0, 0.1), 1, 1)
}
