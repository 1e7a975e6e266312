package route

import (
	"slices"

	"github.com/harborline/harborline/internal/endpoint/seat"
	"github.com/harborline/harborline/internal/endpoint/survey"
)

// Fare returns the lane of the path that our plan last wanted, or else of one that a peer uses, and how the media does on it.
func (o *owner) Fare() (*seat.Lane, survey.Fare) {
	r := (*Router)(o)
	var in *path
	senders := 0
	for p := range r.eachPeer {
		if p.flowing {
			senders++
		}
		for _, w := range p.paths {
			if w.busy(r.Now) && (in == nil || r.faresBefore(w, in)) {
				in = w
			}
		}
	}
	if in == nil {
		return nil, survey.Fare{}
	}
	r.surveyed = in.near
	var fare survey.Fare
	if r.config.Fare != nil {
		fare = r.config.Fare(in.Path)
	}
	fare.Senders = senders
	if fare.Metered, fare.Reliable = in.near.metered, in.near.TLS; in.relay != nil || r.inGroup(r.peer(in.Far.Lane.Slot())) {
		fare.Trip = 0
	} else if fare.Trip != 0 {
		fare.Trip = max(fare.Trip-r.peer(in.Far.Lane.Slot()).where.nearest(), seat.CounterStep)
	}
	return &in.near.Lane, fare
}

// faresBefore reports that one path in use speaks for the media before another. A plan may switch between two networks several times
// a second, and rounds can only be compared within one, so the last lane keeps its place for as long as it is used at all.
func (r *Router) faresBefore(w, other *path) bool {
	keeps := func(w *path) bool { return w.near == r.surveyed && w.used(r.Now) }
	if keeps(w) != keeps(other) {
		return keeps(w)
	}
	return w.wanted > other.wanted
}

// Relief returns the rates to expect of our own leg of a path, if its relay rids us of a bad route. Otherwise they are 0.
func (r *Router) Relief(by Path) [2]float64 {
	if near, y, k := r.linkOf(by); k != nil {
		return r.seats.Relief(y, &near.Lane)
	}
	return [2]float64{}
}

// bypasses reports whether a peer says that a relay is better than the direct path, and whether its plan has left that.
func (p *peer) bypasses() (says, has bool) {
	uses := func(direct bool) bool {
		return p.has(func(w *path) bool { return w.peerUses != 0 && w.relay == nil == direct })
	}
	return slices.ContainsFunc(p.where.lanes[:], func(l farLane) bool { return l.bypasses }), uses(false) && !uses(true)
}
