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
	// Allowed, unless it is 0, is the most that a limit or a relay's ceiling lets it use. No other path would give it more.
	Allowed [2]float64
	// Senders is how many others share the way down.
	Senders int
	// Loss is that of the worse direction.
	Loss float64
	// Longer is by how much the round trip to the home exceeds the shortest that any relay has had.
	Longer time.Duration
	// Trip, on a direct path, is the round trip that its frames' delay would leave for our own leg to a relay. Otherwise it is 0.
	Trip time.Duration
	// Reliable says that the leg is over TCP, where only the shortest round trips can be compared.
	Metered, Reliable bool
}

// Measured reports that media has measured the leg.
func (f Fare) Measured() bool { return f.Rate != [2]float64{} }

// Least returns the lower of two rates, where 0 is none.
func Least(a, b float64) float64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// wanted is the most that the party has a use for, one way.
func (f Fare) wanted(way int) float64 {
	if way == Down {
		return Least(ample*float64(max(f.Senders, 1)), f.Allowed[way])
	}
	return Least(ample, f.Allowed[way])
}

// thin is the most that a higher rate could give each frame, one way.
func (f Fare) thin(way int) float64 {
	if f.Rate[way] == 0 || f.Reliable {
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
