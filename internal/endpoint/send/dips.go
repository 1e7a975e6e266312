package send

import (
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/plan"
)

const ( // searched
	// A dip is a queue of dipShare of the time that a frame has to spare, and at least leastDip.
	dipShare, leastDip = 0.4, 0.05
	// A path dips if it has done so habit times, each from dipsApart to dipMemory after the last.
	habit, dipsApart, dipMemory = 3, 1.0, 15.0
	// Its picture is then worth no more past enoughKbps, and enoughCatchUp times what it has lately lacked of keptKbps.
	enoughKbps, keptKbps, enoughCatchUp = 1400.0, 1200.0, 2.0
)

// dips follows whether a receiver's path keeps dipping. All that is sent between a dip and its news must wait in the leg,
// so on such a path bits beyond a sharp picture buy freezes.
type dips struct {
	// last is when the path last showed a queue, and count how many dips in a row that made.
	last  forecast.Seconds
	count int
}

// enough takes the queue that the last news showed, and returns the bitrate past which a picture is worth no more, or 0 on a calm path.
func (d *dips) enough(now, queued, transit forecast.Seconds, recentKbps float64) float64 {
	if now-d.last > dipMemory {
		d.count = 0
	}
	if queued > max(dipShare*(plan.Deadline-transit), leastDip) {
		if now-d.last > dipsApart {
			d.count++
		}
		d.last = now
	}
	if d.count < habit {
		return 0
	}
	return enoughKbps + enoughCatchUp*max(keptKbps-recentKbps, 0)
}
