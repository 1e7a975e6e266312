package flight

import (
	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/leg"
)

const ( // see journal/jitter.md
	// A frame of sharpBytes is sharp. A picture is once it has had them for sharpLasts, with no break longer than flinchLasts.
	sharpBytes, sharpLasts, flinchLasts = 2500, 1.0, 0.17
	// It counts as withdrawn from pausedAfter its last piece, until withdrawnUntil after its last sharp frame.
	pausedAfter, withdrawnUntil = 0.11, 0.7
	// More than mostMissed pieces in a row were most likely never sent to us.
	mostMissed = 6
)

// A picture is what the pieces of a peer's video show of the way back.
type picture struct {
	leg.Tally
	// The last piece had these numbers, and came at at. Since counts the bytes of media after it.
	track, layer int
	seq          uint32
	sent         uint16
	at           Seconds
	since        float64
	// Its frames have been sharp from sharpFrom to sharpAt.
	sharpFrom, sharpAt Seconds
}

// take takes a piece of a frame that has so many.
func (p *picture) take(now Seconds, m *body.Media, pieces int) {
	if missed := m.Seq - p.seq - 1; m.Track == p.track && m.Layer == p.layer && missed <= mostMissed {
		p.Pieces, p.Lost = p.Pieces+float64(1+missed), p.Lost+float64(missed)
		if together := m.Sent-p.sent <= 1; together && missed == 0 {
			p.Bytes, p.Busy = p.Bytes+p.since, p.Busy+now-p.at
		}
	}
	p.track, p.layer, p.seq, p.sent, p.at, p.since = m.Track, m.Layer, m.Seq, m.Sent, now, 0
	if pieces*len(m.Data) < sharpBytes {
		return
	}
	if now-p.sharpAt > flinchLasts {
		p.sharpFrom = now
	}
	p.sharpAt = now
}

// withdrawn reports that the peer has just shrunk a sharp picture, and then paused it. It may have seen a fall so soon that it left no queue to show us.
// A picture that only shrinks is waiting for news, and one that only stops has lost its path.
func (p *picture) withdrawn(now Seconds) bool {
	shrank := p.sharpAt-p.sharpFrom > sharpLasts && p.at > p.sharpAt
	return shrank && now-p.at > pausedAfter && now-p.sharpAt < withdrawnUntil
}
