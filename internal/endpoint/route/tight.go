package route

import "time"

// This file is for a call with a satellite in it. A relay that is a little further away makes every
// frame late there, so the call takes the nearest at once, whatever its region and its record.

// tightFrom is the round trip of an access link that leaves a frame about 100 ms for all the rest.
const tightFrom = 400 * time.Millisecond

// tight reports that some party is using a link so long.
func (r *Router) tight() bool {
	for p := range r.eachPeer {
		if p.has(func(w *path) bool {
			return w.busy(r.now) && max(w.near.least, p.where.lane(w.Far.Lane).rtt) > tightFrom
		}) {
			return true
		}
	}
	return false
}

// shortens reports that a tight call is known to be better off at y than at z.
func (r *Router) shortens(y, z *relay) bool {
	if !r.tight() || !r.usable(y) || y.seatless() {
		return false
	}
	cy, knownY := r.cost(y)
	cz, knownZ := r.cost(z)
	return knownY && knownZ && cz > cy+margin
}
