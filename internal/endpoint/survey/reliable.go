package survey

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// Over TCP nothing is lost, and a packet to the home waits behind its own connection's media and resends, wherever the trouble is.
// So the media stands for the home's rounds, and another relay must show on its own that the access link is both wide and clean.

const (
	// A round that took resent longer than the relay's quickest has waited for a resend, or for a queue.
	resent = 150 * time.Millisecond
	// TCP leaves part of any link unused, so the relay must be reliableWider times as wide as the media finds the home.
	reliableWider = 2.5
	// The home's route is slow if all of slowRounds took slowBy longer. One resend holds nothing up for so long.
	slowRounds = 6
	slowBy     = 300 * time.Millisecond
)

// findReliable does for Compare over TCP, given the rounds that the two relays shared.
func (s *Survey) findReliable(now time.Duration, y, home wire.Topic, shared *tally, fare Fare, f *Finding) {
	nearest, homeNearest := s.least(y), s.least(home)
	f.Known, f.Longer, f.Due = nearest != 0 && homeNearest != 0, nearest-homeNearest, 0
	if longer := shared.longer.newest(slowRounds); len(longer) > 0 && slices.Max(longer) < f.Longer-slowBy {
		if f.Hints = Probes; len(longer) == slowRounds {
			f.Longer, f.Hints = slices.Max(longer), Nothing
		}
	} else if shared.seemed < f.Longer-slowBy {
		f.Hints = Probes
	}
	var rates [2]samples[float64]
	for i := len(s.trips) - 1; i >= 0 && s.trips[i].sent >= now-memory; i-- {
		t := &s.trips[i]
		for way := range rates {
			if by, known := t.ownStretch(way); known && t.relay == y {
				if t.gauge.back-t.sent > nearest+resent && t.took() < heldBack {
					by = resent
				}
				rates[way].add(float64(t.size) / max(by, wire.ClockStep).Seconds())
			}
		}
	}
	for way := range rates {
		// All rounds but one must show it, since a route that loses a tenth spoils about every third.
		shown, found := rates[way].newest(mostRounds), fare.Rate[way]
		slices.Sort(shown)
		if len(shown) == 0 || found == 0 {
			if fare.thin(way) >= leastPoliced && !fare.scarce() { // nothing else would hint at it
				f.Hints = Gauges
			}
			continue
		}
		rate := shown[min(1, len(shown)-1)]
		switch gain := thinness(found, min(rate/reliableWider*2, fare.wanted(way))); {
		case rate < reliableWider*found || gain < leastPoliced:
		case len(shown) < mostRounds:
			f.Hints = Gauges
		default:
			f.Thinner, f.Rate[way] = min(f.Thinner, -gain), rate/reliableWider
		}
	}
}
