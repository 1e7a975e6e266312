package plan

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/frame"
)

// This file is what changes when feedback is a second or two late: see journal/late-feedback.md.

// heldAfter is later than a stall on the way back usually makes feedback.
const heldAfter = 500 * time.Millisecond

// Held reports that feedback is so late that any mistake will have frozen the picture before we hear of it.
func (o *Outlook) Held() bool { return o.Late > heldAfter }

// Unseen reports that the link may well have fallen since the last news of it.
func (o *Outlook) Unseen() bool { return o.Held() && o.Restless > Wavers }

// untriedShare leaves a link room to drain what a failover has put in it, while no report can say how much that is.
const untriedShare = 0.75

// untried reports that the media has moved, and that a queue would make it late long before we heard of one.
func (o *Outlook) untried() bool { return o.Unsure && (o.Held() || o.Slack() < floorPatience) }

// Wary is the highest target for a frame of the given cost, on a link of the given rate. While a relay's failure
// is being dealt with, a fall that we cannot see would run the two stalls into one, and hold up the way to the next relay.
func (o *Outlook) Wary(rate, cost float64) float64 {
	if !o.Shaken || o.Restless <= Wavers {
		return frame.MaxKbps
	}
	return max(harmlessShare*o.room(rate)/cost, frame.MinKbps)
}
