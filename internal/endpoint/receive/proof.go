package receive

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/clock"
	"github.com/harborline/harborline/internal/endpoint/frame"
)

// longestRun is the most losses in a row that are held against a link. More are an outage, or a change of layer.
const longestRun = 12

// evidence picks out of a sender's packets what shows that a long link is not a short one behind a queue.
type evidence struct {
	// next numbers the symbol that is expected of each layer, and then the ballast.
	next [frame.MaxLayers + 1]uint32
}

func (e *evidence) take(now time.Duration, proof *clock.Proof, m *body.Media, path string) {
	if proof == nil || proof.Holds() {
		return
	}
	if m.Tail == body.Source {
		carried(proof, &e.next[m.Layer], m.Seq, len(m.Data))
	} else if s, ok := m.Marker(); ok && s.Ballast != 0 {
		carried(proof, &e.next[frame.MaxLayers], s.Ballast, len(m.Data))
	} else if ok {
		proof.Marked(now, s.Sent, path)
	}
}

func carried(proof *clock.Proof, next *uint32, number uint32, bytes int) {
	if *next == 0 {
		*next = number // a party may join a layer at any point
	}
	if number >= *next {
		proof.Carried(bytes+body.Overhead, int(min(number-*next, longestRun)))
		*next = number + 1
	}
}
