package send

import (
	"cmp"
	"math"

	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/route"
)

// While a relay says that it is swamped, the most that is sent through it falls by yieldFall natural logs a second. Then it rises by yieldRise.
// Its word comes every 2 s, so one costs a third of the bitrate, and a pause between two wins back an eighth.
const yieldFall, yieldRise = 0.2, 0.06

// A yield is what a picture gives up for the sake of a swamped relay. One sender's packets are so
// few of those there that their loss looks like chance, and would only buy repair.
type yield struct {
	// kbps is the most to send through the relay, or 0 for no limit, as it stood at the given time.
	relay string
	kbps  float64
	at    forecast.Seconds
}

// follow returns the most that the next frame should be on a path, or 0 for no limit. Recent is the picture's bitrate.
func (y *yield) follow(now forecast.Seconds, path *route.Candidate, recent float64) float64 {
	if path.Relay != y.relay {
		y.relay, y.kbps = path.Relay, 0
	}
	passed := min(now-y.at, 1)
	y.at = now
	if path.Swamped {
		y.kbps = max(cmp.Or(y.kbps, recent)*math.Exp(-yieldFall*passed), frame.MinKbps)
	} else if y.kbps *= math.Exp(yieldRise * passed); y.kbps >= frame.MaxKbps {
		y.kbps = 0
	}
	return y.kbps
}
