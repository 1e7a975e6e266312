package flight

import (
	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/forecast"
)

// More than mostMissed pieces in a row were most likely never sent to us.
const mostMissed = 6

// A picture is what the pieces of a peer's video show of the way back.
type picture struct {
	forecast.Tally
	// The last piece had these numbers, and came at at. Since counts the bytes of media after it.
	track, layer int
	seq          uint32
	sent         uint16
	at           Seconds
	since        float64
}

func (p *picture) take(now Seconds, m *body.Media) {
	if missed := m.Seq - p.seq - 1; m.Track == p.track && m.Layer == p.layer && missed <= mostMissed {
		p.Pieces, p.Lost = p.Pieces+float64(1+missed), p.Lost+float64(missed)
		if together := m.Sent-p.sent <= 1; together && missed == 0 {
			p.Bytes, p.Busy = p.Bytes+p.since, p.Busy+now-p.at
		}
	}
	p.track, p.layer, p.seq, p.sent, p.at, p.since = m.Track, m.Layer, m.Seq, m.Sent, now, 0
}
