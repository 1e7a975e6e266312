package survey

import (
	"math"
	"time"
)

// Prices are the plan's: natural logs of one receiver's bitrate, for one frame.
const (
	// Each second of delay costs DelayPrice, and all packets being lost would cost LossPrice: 3 for the frames, and 1.4 for the room that repair takes.
	DelayPrice = 2.0
	LossPrice  = 3 + 1.4
	// Sharpness is what a sharp picture is worth besides its bitrate.
	Sharpness = 1.1
	// OverheadKbps is what audio and headers take of a link.
	OverheadKbps = 90

	// ample is the rate, in bytes a second, that has room for a sharp picture and its swings. Nobody looks for more.
	ample = 1_600_000 / 8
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
