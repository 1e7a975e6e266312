package stream

import (
	"math"
	"slices"

	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/plan"
)

// mostLag is the most frames by which an encoder is taken to obey late.
const mostLag = 12

const ( // searched
	// Each frame has lagWeight in the evidence, and each frame of lag must explain lagDoubt more of a size's logarithm.
	lagWeight = 0.004
	lagDoubt  = 0.0005
)

// A target is a bitrate that was ordered at one tick of the camera.
type target struct {
	tick uint32
	kbps float64
}

// targets are a layer's recent orders, oldest first.
type targets []target

func (t *targets) add(tick uint32, kbps float64) {
	if *t = append(*t, target{tick, kbps}); len(*t) > mostLag+1 {
		*t = slices.Delete(*t, 0, 1)
	}
}

// at is the bitrate of a tick's frame, if the encoder obeys lag ticks late. It starts at the first that it is given.
func (t targets) at(tick uint32, lag int) (kbps float64) {
	for _, order := range slices.Backward(t) {
		if kbps = order.kbps; order.tick+uint32(lag) <= tick {
			break
		}
	}
	return kbps
}

// lag learns how late the encoder obeys: by the number of frames at which its sizes best follow the orders.
type lag struct {
	frames int
	misfit [mostLag + 1]float64
	// short counts the frames in a row that were under half of their order. If no lag could explain so
	// many, the encoder has little to say, as of a still scene, and old orders do not foretell its sizes.
	short int
}

func (g *lag) learn(ordered targets, tick uint32, kbps float64) {
	if len(ordered) == 0 {
		return
	}
	if g.short++; kbps >= ordered.at(tick, g.frames)/2 {
		g.short = 0
	}
	for n := range g.misfit {
		g.misfit[n] += lagWeight * (math.Abs(math.Log(kbps/ordered.at(tick, n))) + lagDoubt*float64(n) - g.misfit[n])
	}
	g.frames = slices.Index(g.misfit[:], slices.Min(g.misfit[:]))
}

// Lag is how long an order takes to have effect.
func (v *Video) Lag() forecast.Seconds { return float64(v.lag.frames) * plan.Interval }

// Ordered says what a layer's encoder will make before a new order has effect.
func (v *Video) Ordered(layer int) plan.Ordered {
	l := &v.layers[layer]
	if len(l.ordered) == 0 || v.lag.frames == 0 || v.lag.short > mostLag {
		return plan.Ordered{}
	}
	return plan.Ordered{Next: l.ordered.at(v.Ticks, v.lag.frames), Last: l.ordered[len(l.ordered)-1].kbps}
}
