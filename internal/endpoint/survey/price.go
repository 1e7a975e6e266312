package survey

import (
	"math"
	"time"
)

// Prices are the plan's: natural logs of one receiver's bitrate, for one frame.
const (
	// Each second of delay costs DelayPrice, and all packets being lost would cost LossPrice.
	DelayPrice = 2.0
	LossPrice  = 3.0
	// Sharpness is what a sharp picture is worth besides its bitrate.
	Sharpness = 1.1
	// OverheadKbps is what audio and headers take of a link.
	OverheadKbps = 90

	// Ample is the rate, in bytes a second, that has room for a sharp picture and its swings. Nobody looks for more.
	Ample = 1_600_000 / 8
	// A way of over lateFrom leaves too little of the deadline for a frame's own turn and a resend. Each second more costs latePrice,
	// up to nothingPlays. That is more than any other fault costs.
	lateFrom     = 250 * time.Millisecond
	latePrice    = 15.0
	nothingPlays = 5.0
)

// Lateness is what a frame loses, besides the DelayPrice, by a way that takes so long.
func Lateness(oneWay time.Duration) float64 {
	return min(latePrice*max(oneWay-lateFrom, 0).Seconds(), nothingPlays)
}

// thinness is what a frame loses by having one rate, in bytes a second, in place of a higher one.
func thinness(rate, instead float64) float64 {
	picture := func(rate float64) float64 { return max(rate/125-OverheadKbps, OverheadKbps) }
	share := min(picture(rate)/picture(instead), 1)
	return Sharpness*(1-share) - math.Log(share)
}

// A Fare is how a party's media does on its own leg of the path in use.
type Fare struct {
	// Rate is that of the thinner direction, in bytes a second, or 0 if no media measures it.
	Rate float64
	// Up is that of the way out.
	Up float64
	// Trip, on a direct path, is the round trip that its frames' delay would leave for our own leg to a relay.
	Trip time.Duration
	// Allowed, unless it is 0, is the most that a limit or a relay's ceiling lets it use. No other path would give it more.
	Allowed float64
	// Loss is that of the worse direction.
	Loss float64
	// Longer is by how much the round trip to the home exceeds the shortest that any relay has had.
	Longer  time.Duration
	Metered bool
}

// wanted is the most that the party has a use for.
func (f Fare) wanted() float64 {
	if f.Allowed > 0 {
		return min(f.Allowed, Ample)
	}
	return Ample
}

// regret is the most that another relay could give each frame: by a higher rate, and by less loss and delay.
func (f Fare) regret() (rate, rest float64) {
	if f.Rate > 0 {
		rate = thinness(f.Rate, f.wanted())
	}
	return rate, LossPrice*f.Loss + DelayPrice*f.Longer.Seconds()
}

// Regret is the most that another relay could give each frame.
func (f Fare) Regret() float64 {
	rate, rest := f.regret()
	return rate + rest
}
