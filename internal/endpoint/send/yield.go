package send

import (
	"math"

	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/leg"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// While a relay says that it is swamped, the most that is sent through it falls by yieldFall natural logs a second. Then it rises by yieldRise.
// Its word comes every 2 s, so one costs a third of the bitrate, and a pause between two wins back an eighth.
const yieldFall, yieldRise = 0.2, 0.06

// A yield is what a picture gives up for the sake of a swamped relay. One sender's packets are so
// few of those there that their loss looks like chance, and would only buy repair.
type yield struct {
	// kbps is the most to send, or 0 for no limit, as it stood at the given time.
	kbps float64
	at   leg.Seconds
}

// yield returns the most that a receiver's next frame should be for its relay's sake, or 0 for no limit.
func (s *Sender) yield(slot wire.Slot) float64 {
	p, now := &s.peers[slot], s.now.Seconds()
	y := &p.yield
	passed := min(now-y.at, 1)
	y.at = now
	if p.usable[s.planner.To[slot].Path].Swamped {
		if y.kbps == 0 {
			y.kbps = s.video.Recent[slot]
		}
		y.kbps = max(y.kbps*math.Exp(-yieldFall*passed), frame.MinKbps)
	} else if y.kbps *= math.Exp(yieldRise * passed); y.kbps >= frame.MaxKbps {
		y.kbps = 0
	}
	return y.kbps
}
