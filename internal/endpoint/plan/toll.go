package plan

import "github.com/harborline/harborline/internal/endpoint/route"

const ( // searched
	// How likely a path is to reach the receiver, by what the router knows of it.
	aliveUnheard  = 0.6
	aliveMet      = 0.85
	aliveOpening  = 0.35
	aliveDoubted  = 0.9
	aliveStranded = 0.25

	// Each frame pays seatToll for a seat, and more on a relay that is not the call's home, or that asks to be left.
	seatToll    = 0.3
	awayToll    = 0.3
	leavingToll = 1.0
	// Over TLS a loss holds up all behind it. Several receivers of a direct path would each need an upload.
	tlsToll   = 0.6
	groupToll = 4.0
	// However small its frames, a call must gain more than changeMargin by leaving a metered network.
	meteredToll = changeMargin + 0.05
)

// Alive is the chance that a path reaches the receiver.
func Alive(c route.Candidate) float64 {
	switch {
	case c.State == route.Open && !c.Stranded:
		return 1
	case c.State == route.Open:
		return aliveUnheard
	case c.State == route.Doubted && c.Stranded:
		return aliveStranded
	case c.State == route.Doubted:
		return aliveDoubted
	case c.Heard || c.Met:
		return aliveMet
	}
	return aliveOpening
}

// Merit ranks paths that nothing has measured: by their chance of life, and then by their toll.
func Merit(c route.Candidate, receivers int) float64 { return 10*Alive(c) - Toll(c, receivers) }

// Toll is what each frame on a path costs besides its bytes, in a call with so many receivers.
func Toll(c route.Candidate, receivers int) (toll float64) {
	for _, due := range [...]struct {
		applies bool
		toll    float64
	}{
		{c.Relay != "", seatToll}, {c.Relay != "" && !c.Home, awayToll}, {c.Leaving, leavingToll},
		{c.TLS, tlsToll}, {c.Relay == "" && receivers > 1, groupToll}, {c.Metered, meteredToll},
	} {
		if due.applies {
			toll += due.toll
		}
	}
	return toll
}
