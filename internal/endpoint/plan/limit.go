package plan

import "github.com/harborline/harborline/internal/endpoint/frame"

// Budgeted chooses the next frame's size so that it takes the given bytes on the wire, before repair.
// It is for a path whose links are shared with other paths, and are budgeted as a whole.
func Budgeted(o Outlook, bytes, cost float64) Choice {
	c := Choice{Repair: o.expectedRepair(), Why: "shared link"}
	if c.Kbps = max(kbpsFor(bytes)/cost, frame.MinKbps); c.Kbps >= frame.MaxKbps {
		c.Kbps, c.Why = frame.MaxKbps, "full rate"
	}
	return c
}

// Sharp returns the least choice that is not mush, on a path of the given rate.
func Sharp(o Outlook, rate float64) Choice {
	const overheadKbps, enoughKbps = 90, 1000
	room := rate*(1-o.Loss)/125 - overheadKbps
	return Choice{Kbps: min(max(room/2, frame.MinKbps), enoughKbps), Repair: o.expectedRepair()}
}

// Wire is the rate that a choice's video and repair take on the wire, in bytes a second.
func (c Choice) Wire() float64 {
	if c.Kbps == 0 {
		return 0
	}
	const headers = 2 * 60 * 30 // of the two packets that even the smallest frame has
	return (c.Kbps*125*1.04 + headers) * (1 + c.Repair)
}
