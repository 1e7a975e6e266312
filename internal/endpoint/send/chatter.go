package send

import (
	"github.com/harborline/harborline/internal/endpoint/plan"
)

// chatter is the feedback and presence that share our media's path. On a thin
// link it is a tenth of all bytes, so the plan leaves room for it.
type chatter struct {
	// bytes were sent since the last media packet, and frame since the last frame.
	bytes, frame int
	rate         float64 // bytes a second
}

// Chatter counts a packet other than media that left on a network.
func (s *Sender) Chatter(network string, size int) {
	if len(s.peers) == 1 && s.peers[0].active != nil && s.peers[0].active.Network == network {
		s.chatter.bytes += size
		s.chatter.frame += size
	}
}

// tick ends a frame.
func (c *chatter) tick() {
	const frames = 20 // of memory
	c.rate += (float64(min(c.frame, 1500))/plan.Interval.Seconds() - c.rate) / frames
	c.frame = 0
}
