package send

import (
	"time"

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

// On an uplink under thinUplink, in bytes a second, a failover's own chatter would make the frames late.
// Every call starts from a low guess, so that must have lasted for thinAfter.
const thinUplink, thinAfter = 1_000_000.0 / 8, 500 * time.Millisecond

// noteThin tells the router whether to spare its words.
func (s *Sender) noteThin(now time.Duration, audience []*peer) {
	rate := s.group.Rate()
	if len(audience) == 1 && !s.group.Shared() {
		if rate = 0; audience[0].outlook.Measured || audience[0].moved {
			rate = audience[0].outlook.Train
		}
	}
	if rate == 0 || rate >= thinUplink {
		s.roomyAt = now
	}
	s.thin = now-s.roomyAt > thinAfter
	s.Network.SetThin(s.thin)
}

// tick ends a frame.
func (c *chatter) tick() {
	const frames = 20 // of memory
	c.rate += (float64(min(c.frame, 1500))/plan.Interval.Seconds() - c.rate) / frames
	c.frame = 0
}
