package survey

import (
	"cmp"
	"time"
)

// The two directions of a leg.
const (
	Up = iota
	Down
)

// A Fare is how a party's media does on its own leg of the path in use.
type Fare struct {
	// Rate is in bytes a second, each way, or 0 if no media measures it.
	Rate [2]float64
	// Policed, unless it is 0 or over that, is the rate of a policer that the media has met.
	Policed [2]float64
	// Allowed, unless it is 0, is the most that a limit or a relay's ceiling lets it use. No other path would give it more.
	Allowed [2]float64
	// Spread is how far each Rate wavers, in natural logs.
	Spread [2]float64
	// Senders is how many others share the way down.
	Senders int
	// Loss is that of the worse direction, and BothWays that there and back.
	Loss, BothWays float64
	// Queue is the longest that the newest packets waited, either way.
	Queue time.Duration
	// Longer is by how much the round trip to the home exceeds the shortest that any relay has had.
	Longer time.Duration
	// Trip, on a direct path, is the round trip that its frames' delay would leave for our own leg to a relay. Otherwise it is 0.
	Trip time.Duration
	// Reliable says that the leg is over TCP, where nothing is lost.
	Metered, Reliable bool
	// Late says that replies are held back.
	Late bool
}

// Measured reports that media has measured the leg.
func (f Fare) Measured() bool { return f.Rate != [2]float64{} }

// Least returns the lower of two rates, where 0 is none.
func Least(a, b float64) float64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// policed is the rate of the tighter policer, or 0.
func (f Fare) policed() (rate float64) {
	for way, policer := range f.Policed {
		if policer <= f.Rate[way] {
			rate = Least(rate, policer)
		}
	}
	return rate
}

// width is the rate of the thinner direction, but for a policer. A leg that is held to one has been found to be far wider.
func (f Fare) width() (rate float64) {
	const atLeast = 4
	for way, found := range f.Rate {
		if policer := f.Policed[way]; policer <= found && found < 1.5*policer {
			found = atLeast * policer
		}
		rate = Least(rate, found)
	}
	return rate
}

// mostLoss is the most that the home's route can lose there and back, by what the media has met. A policer or a long queue hides that.
func (f Fare) mostLoss() float64 {
	const doubt = 0.05
	if !f.Measured() || f.policed() > 0 || f.Queue > overdue {
		return 1
	}
	return 3*f.Loss + doubt
}

// scarce reports that sound or the floor needs every byte. That is so well above the floor where repair takes its part,
// and with late feedback, since a queue that a round adds to is not heard of for seconds.
func (f Fare) scarce() bool {
	const floor, lateFloor, lossyFloor, lossy = 250_000 / 8, 450_000 / 8, 500_000 / 8, 0.05
	if f.Loss > lossy && f.Measured() && f.rate() < lossyFloor {
		return true
	}
	if f.Late {
		return f.Measured() && (f.rate() < lateFloor || f.policed() > 0)
	}
	return f.Measured() && f.rate() < floor
}

// wanted is the most that the party has a use for, one way.
func (f Fare) wanted(way int) float64 {
	if way == Down {
		return Least(ample*float64(max(f.Senders, 1)), f.Allowed[way])
	}
	return Least(ample, f.Allowed[way])
}

// thin is the most that a higher rate could give each frame, one way.
func (f Fare) thin(way int) float64 {
	if f.Rate[way] == 0 {
		return 0
	}
	return thinness(f.Rate[way], f.wanted(way))
}

// WantsEcho reports that the way down is worth measuring.
func (f Fare) WantsEcho() bool { return f.thin(Down) > hint }

// regret is the most that another relay could give each frame: by a higher rate, and by less loss and delay.
func (f Fare) regret() (rate, rest float64) {
	if rest = DelayPrice * f.Longer.Seconds(); !f.Reliable {
		rest += LossPrice * f.Loss
	}
	return max(f.thin(Up), f.thin(Down)), rest
}

// Regret is the most that another relay could give each frame.
func (f Fare) Regret() float64 {
	rate, rest := f.regret()
	return rate + rest
}
