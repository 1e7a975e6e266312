package plan

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/frame"
)

const (
	// A frame that would take longer than patience is skipped (searched), but no
	// more than mostSkips in a row: a fourth would double the cost of the next.
	patience  = 65 * time.Millisecond
	mostSkips = 3
	// Where the link carries floorRoom, the floor and its overheads in bytes a second,
	// the limit is floorPatience, so that a burst of repair does not cost a frame.
	floorRoom     = 270_000.0 / 8
	floorPatience = 130 * time.Millisecond
	// audioRoom is the least rate that leaves anything for video: twice what audio takes.
	audioRoom = 110_000.0 / 8
	// The smallest frame costs little, so it is tried if it would be on time floorHope of the way to the best case. Found by search (journal/control.md).
	floorHope = 0.6
)

// atFloor chooses between the smallest frame and none.
func (o *Outlook) atFloor(f Frame, repair float64) Choice {
	least := frame.MinKbps * 125 * Interval.Seconds() * f.Cost * (1 + repair)
	takes := scale(time.Second, least/max(o.Rate, o.Train/2))
	hopeful := o.QueueAtBest + scale(min(o.Queue-o.QueueAtBest, frame.Deadline), 1-floorHope)
	limit := patience
	if min(o.Rate, o.Train)*(1-o.Loss) > floorRoom {
		if limit = floorPatience; o.Severe() {
			limit = severePatience
		}
	}
	switch {
	case o.Queue > margin && (o.Train < audioRoom || hopeful+takes > o.Slack()):
		return Choice{Why: "audio only"}
	case o.Queue+takes > limit && f.Skipped < mostSkips:
		return Choice{Why: "draining"}
	}
	return Choice{Kbps: frame.MinKbps, Repair: repair, Why: "floor"}
}
