package plan

import (
	"cmp"
	"math"
	"slices"

	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// bands parts the audience into three, each of which keeps to one layer. Up to three receivers have one each.
// Seven could be divided in 365 ways, so more than three are put in order of width, and cut at the two widest gaps.
func (s *Situation) bands(plan *Plan) (bands [3]flight.Set) {
	order := slices.AppendSeq(make([]wire.Slot, 0, wire.Places), s.Audience.All)
	if len(order) <= len(bands) {
		for i, slot := range order {
			bands[i] = flight.Only(slot)
		}
		return bands
	}
	var width [wire.Places]float64 // the logarithm of the kbit/s that it has a use for
	for _, slot := range order {
		r := &s.Receivers[slot]
		kbps := min(r.Paths[plan.To[slot].Path].Down.Usual/125, cmp.Or(r.Enough, frame.MaxKbps))
		if width[slot] = math.Log(max(kbps, 1)); s.Waiting.Has(slot) {
			width[slot] -= 100 // far from any other, with whom it may share no layer
		}
	}
	slices.SortStableFunc(order, func(a, b wire.Slot) int { return cmp.Compare(width[a], width[b]) })
	cuts := make([]int, 0, wire.Places)
	for i := 1; i < len(order); i++ {
		cuts = append(cuts, i)
	}
	gap := func(i int) float64 { return width[order[i]] - width[order[i-1]] }
	slices.SortStableFunc(cuts, func(a, b int) int { return cmp.Compare(gap(b), gap(a)) })
	band := 0
	for i, slot := range order {
		if i == cuts[0] || i == cuts[1] {
			band++
		}
		bands[band] |= flight.Only(slot)
	}
	return bands
}
