package survey

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// A large packet falls behind the small one ahead of it by its own turn in each bottleneck. But a radio that pauses parts them further, and one
// that catches up, or a shaper's bucket, brings them together. That happens to about one pair in five, so it takes gaugedRounds that all agree.

const (
	gaugedRounds = 4
	// Where they waver too much for that, mostAgree of mostRounds are as sure.
	mostRounds, mostAgree = 10, 7
	// Two stretches that differ by under leastStretch, or under leastWider of the shorter, may differ by chance.
	leastStretch = 3 * time.Millisecond
	leastWider   = 0.6
)

// A stretch is how far behind the large packets of one round fell, in one direction: that of some relay, and that of the home.
type stretch struct {
	size       float64
	ours, home time.Duration
}

// stretches are the newest first.
type stretches struct{ samples[stretch] }

// rate is the relay's, by all of them together.
func (s *stretches) rate() float64 {
	size, took := 0.0, wire.ClockStep
	for _, m := range s.newest(gaugedRounds) {
		size, took = size+m.size, took+max(m.ours, 0)
	}
	return size / took.Seconds()
}

// stretch returns how far the large packet fell behind, one way, and how many bytes came in between. On the way up, none can.
func (t *trip) stretch(way int) (by time.Duration, between float64, known bool) {
	if way == Up {
		return t.gauge.there - t.probe.there, 0, t.answered() && t.gauge.back != 0
	}
	prompt := t.gauge.back != 0 && t.gauge.back-t.sent < heldBack
	between = max(float64(t.echo.bytes-t.gauge.bytes)-float64(t.size), 0)
	return t.echo.back - t.gauge.back, between, prompt && t.echo.back >= t.gauge.back
}

// ownStretch is the large packet's own part of that, were all that came in between held up by the access link.
func (t *trip) ownStretch(way int) (by time.Duration, known bool) {
	by, between, known := t.stretch(way)
	return time.Duration(float64(by) / (1 + between/float64(max(t.size, 1)))), known
}

func (t *tally) addRates(ours, home *trip) {
	for way := range t.rates {
		our, known := ours.ownStretch(way)
		if its, between, knownToo := home.stretch(way); known && knownToo {
			size := float64(ours.size)
			t.rates[way].add(stretch{size, our, its - time.Duration(float64(our)*between/size)})
		}
	}
}

// thinner is the price of the relay's rate less the home's. The home is as wide as its media finds it, if that counts against a move.
func (s stretch) thinner(way int, fare Fare) float64 {
	rate := func(took time.Duration) float64 {
		return min(s.size/max(took, wire.ClockStep).Seconds(), fare.wanted(way))
	}
	quicker, slower := max(min(s.ours, s.home), 0), max(s.ours, s.home)
	switch found := fare.Rate[way]; {
	case found == 0, slower-quicker < max(leastStretch, time.Duration(leastWider*float64(quicker))):
		return 0
	case s.ours > s.home:
		return thinness(rate(s.ours), min(rate(s.home), found))
	default:
		return -thinness(max(rate(s.home), found), rate(s.ours))
	}
}

// agreed returns as much of that as the newest rounds all show, one way. To count against a move, all but one are enough.
func (t *tally) agreed(way int, fare Fare) float64 {
	s := &t.rates[way]
	if s.n < gaugedRounds {
		return 0
	}
	var prices [mostRounds]float64
	for i, m := range s.newest(mostRounds) {
		prices[i] = m.thinner(way, fare)
	}
	slices.Sort(prices[:gaugedRounds])
	against, inFavour := prices[1], prices[gaugedRounds-1]
	if t.ownQueue { // which shows that the bottleneck is the route's
		inFavour = prices[gaugedRounds-2]
	}
	if lately := prices[1] < 0; lately {
		slices.Sort(prices[:])
		inFavour = min(inFavour, prices[mostAgree-1])
	}
	return max(against, 0) + min(inFavour, 0)
}

// hints reports that the newest round shows the home to be thinner, or all those before it.
func (t *tally) hints(way int, fare Fare) bool {
	s, showing := &t.rates[way], 0
	for i, m := range s.newest(gaugedRounds) {
		if m.thinner(way, fare) >= -hint {
			continue
		}
		if showing++; i == 0 {
			return true
		}
	}
	return showing == gaugedRounds-1
}

func (t *tally) findRate(f *Finding, fare Fare) {
	if !fare.Measured() {
		return
	}
	if t.rates[Up].n < gaugedRounds {
		f.Lacks = Gauges
	}
	up, down := t.agreed(Up, fare), t.agreed(Down, fare)
	f.Thinner = max(up, down, 0) + min(up, down, 0)
	for way, price := range [...]float64{up, down} {
		if price < 0 {
			f.Rate[way] = t.rates[way].rate()
		}
	}
	if f.Thinner != 0 {
		return
	}
	if t.hints(Up, fare) || t.hints(Down, fare) {
		f.Hints = Gauges
	}
	if thin, _ := fare.regret(); thin > hint {
		f.Queued = t.queued
	}
}
