package stream

import (
	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/egress"
	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/endpoint/forecast"
)

// A Detail track's frame of over slideSize times its order is a slide. Queued whole, it would hold up the camera and the
// voice. So it leaves only by Feed, which also resends what is lost. It is then too late to show, but the next frame shows it.
const slideSize = 2

// Backlog reports whether some of a layer's slides have yet to be sent, or sent again.
func (v *Video) Backlog(layer int) bool {
	f, _, _ := v.unsent(&v.layers[layer])
	return f != nil
}

// Feed sends the next packet of a layer's Backlog, and returns its size, or 0 if there is none.
func (v *Video) Feed(now forecast.Seconds, layer int) (bytes float64) {
	f, i, to := v.unsent(&v.layers[layer])
	if f == nil {
		return 0
	}
	v.Out.Offer(now, v.source(f, i, egress.Video, to))
	return float64(len(f.symbols[i]) + body.Overhead)
}

// unsent returns the first symbol of a slide that anyone lacks, and who does.
func (v *Video) unsent(l *layer) (_ *sentFrame, symbol int, to flight.Set) {
	for _, f := range l.frames {
		for i := 0; f.slide && i < len(f.sources); i++ {
			if to := f.lackedBy(i) & v.Reached; to != 0 {
				return f, i, to
			}
		}
	}
	return nil, 0, 0
}

// Close says that the track has no more ticks for now. What is on its way is still repaired.
func (v *Video) Close() { v.watching[v.Track] = 0 }

// Restart is for a new encoder, which holds no references.
func (v *Video) Restart() {
	for i, l := range v.layers {
		for _, f := range l.frames {
			f.open = 0
		}
		v.layers[i] = layer{seq: l.seq, seed: l.seed}
	}
	v.lag = lag{}
}
