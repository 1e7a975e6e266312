package blame

import "github.com/harborline/harborline/internal/endpoint/body"

// gaps counts a sender's packets that should have come. A gap in its counters is not enough: those
// also count what it sends to other receivers, and its copies to other relays. Some media must be missing too.
type gaps struct {
	// These are the newest counter, frame of the microphone, and piece of the camera's layer.
	counter, sound, piece uint32
	layer                 int
	// skipped counts the counters that are missing since the last piece.
	skipped uint32
}

// before returns how many were lost just before a packet. One that was overtaken gives -1.
func (g *gaps) before(p Packet) int {
	const most = 8 // more is a silence
	if p.Counter <= g.counter {
		return -1
	}
	g.counter, g.skipped = p.Counter, min(g.skipped+p.Counter-g.counter-1, most)
	media := g.soundBefore(p)
	isPiece := p.Tail == body.Source && p.Track == 0 && (p.Layer != g.layer || p.Seq > g.piece)
	if isPiece && p.Layer == g.layer && !p.Group { // in a group, some frames of a layer are only for others
		media += p.Seq - g.piece - 1
	}
	lost := min(g.skipped, 2*media) // about half of all packets have no new piece
	if g.skipped -= lost; isPiece {
		g.layer, g.piece, g.skipped = p.Layer, p.Seq, 0
	}
	return int(lost)
}

// soundBefore counts the frames that a packet passes over.
func (g *gaps) soundBefore(p Packet) uint32 {
	had, accounted := g.sound, uint32(0)
	for _, a := range p.Audio {
		if a.Track == 0 && a.Number > had {
			g.sound, accounted = max(g.sound, a.Number), accounted+1+a.Skipped
		}
	}
	return g.sound - had - min(g.sound-had, accounted)
}
