package plan

import (
	"github.com/harborline/harborline/internal/endpoint/frame"
)

// A relay's ceiling is a price on all that is uploaded to it, which rises steeply about its allowance. It is smooth, so that
// layers which are sized in turn come to share the ceiling by their numbers of receivers. See journal/ceilings-in-the-plan.md.

// ceilingPrice is what one more natural log of bytes costs each receiver at the allowance: about what it is worth there.
const ceilingPrice = 2.0

// overCeilings is what a plan's uploads cost at the relays that have a ceiling. Bytes are each layer's.
func (s *Situation) overCeilings(plan *Plan, bytes *[frame.MaxLayers]float64) (cost float64) {
	var charged uint64
	for slot := range s.Audience.All {
		for _, i := range plan.To[slot].paths() {
			if p := &s.Receivers[slot].Paths[i]; p.Allowance > 0 && charged>>p.Upload&1 == 0 {
				charged |= 1 << p.Upload
				cost += s.overCeiling(plan, bytes, p)
			}
		}
	}
	return cost
}

// overCeiling is the part of that for one path's upload. The floor is free: a ceiling has room for it, and for its key frames in time.
func (s *Situation) overCeiling(plan *Plan, bytes *[frame.MaxLayers]float64, by *Path) float64 {
	var (
		counted               [frame.MaxLayers]bool
		all, floor, receivers float64
	)
	for slot := range s.Audience.All {
		to := &plan.To[slot]
		for _, i := range to.paths() {
			p := &s.Receivers[slot].Paths[i]
			if p.Upload != by.Upload || bytes[to.Layer] == 0 {
				continue
			}
			if receivers++; !counted[to.Layer] {
				counted[to.Layer] = true
				all, floor = all+p.withRepair(bytes[to.Layer]), floor+p.withRepair(wireBytes(frame.MinKbps*plan.cost[to.Layer]))
			}
		}
	}
	steep := func(bytes float64) float64 {
		share := bytes / by.Allowance
		share *= share
		share *= share
		return share * share / 8
	}
	return ceilingPrice * receivers * max(steep(all)-steep(floor), 0)
}

// useful is as much of a bitrate as is worth anything by the path.
func (p *Path) useful(kbps float64) float64 {
	if p.Enough > 0 {
		return min(kbps, p.Enough)
	}
	return kbps
}
