package share

import "math"

const (
	// A picture may save up its part for savedFor, in seconds, and its use is averaged over about usedOver.
	savedFor, usedOver = 0.05, 0.5
	// An encoder that makes under sated of what is ordered, with each frame given fillWeight, has little to say.
	sated, fillWeight = 0.7, 0.15
	// It is left headroom times what it uses.
	headroom = 1.2
)

// A Meter holds one encoding of a picture to its part. Times are in seconds. The zero value has no part.
type Meter struct {
	// Kbps is the part.
	Kbps float64

	at float64
	// ahead is the bytes that were sent beyond the part, and used the recent bitrate.
	ahead, used float64
	// unfilled is the share of its orders that the encoder has lately left unused.
	unfilled float64
}

// Advance lets time pass.
func (m *Meter) Advance(now float64) {
	passed := max(now-m.at, 0)
	m.at = now
	m.ahead = max(m.ahead-m.Kbps*125*passed, -m.Kbps*125*savedFor)
	m.used *= math.Exp(-passed / usedOver)
}

// Spend counts bytes that are sent.
func (m *Meter) Spend(bytes float64) {
	m.ahead += bytes
	m.used += bytes / 125 / usedOver
}

// Ahead is the bytes that were sent beyond the part. If it is negative, so many may be sent.
func (m *Meter) Ahead() float64 { return m.ahead }

// Filled takes a frame's size, as a share of its order.
func (m *Meter) Filled(share float64) { m.unfilled += fillWeight * (1 - min(share, 1) - m.unfilled) }

// Demand is the most that the picture would use, which is infinite unless its encoder has little to say.
func (m *Meter) Demand() float64 {
	if 1-m.unfilled < sated {
		return headroom * m.used
	}
	return math.Inf(1)
}
