package route

import (
	"time"

	"github.com/harborline/harborline/internal/table"
	"github.com/harborline/harborline/internal/wire"
)

// This file is for a party that hears nothing, or hears it late. Its relay may die without its
// knowing, and the others would then wait for it at a standby. See journal/beacons.md.

// Insure asks for seats at the standbys. Like Want, it must be said several times a second.
func (r *Router) Insure(now time.Duration) {
	if r.now = now - r.epoch; r.now > r.insured+wantLasts {
		r.due = 0
	}
	r.insured = r.now
}

// plentyAt reports that a seat at y, held for no sure need, would be missed by nobody: it is not the last, and all the home's calls would fit.
func (r *Router) plentyAt(y *relay) bool {
	free := y.Free(table.Failover)
	if y.held() { // its count may include ours
		free = min(free+1, y.Capacity)
	}
	return free >= max(r.home.Calls, 2)
}

// claimInsurance takes only seats that nobody would miss, and does not ask the others to follow.
func (r *Router) claimInsurance() {
	if r.reached(r.insured + wantLasts) {
		return
	}
	for _, y := range r.order[:min(len(r.order), watched)] {
		if r.plentyAt(y) && r.usable(y) {
			r.claimSeat(y, following, wire.Move)
		}
	}
}

// Detours lists the other paths between the same legs as p that may be sent on, whether or not they are known to work.
func (r *Router) Detours(p Path) (detours []Path) {
	if peer := r.peer(p.Far.Lane.Slot()); peer != nil {
		for _, w := range peer.paths {
			if w.Relay != p.Relay && w.Near == p.Near && w.Far == p.Far && (w.relay == nil && w.proven || w.relay != nil && !w.relay.lapsed(r.now)) {
				detours = append(detours, w.Path)
			}
		}
	}
	return detours
}
