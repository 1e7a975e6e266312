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
			if w.busy(r.Now) && (in == nil || w.wanted > in.wanted) {
				in = w
			}
		}
	}
	if in == nil {
		return nil, survey.Fare{}
	}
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

// bypasses reports that a peer finds a relay better than the direct path: it says so, or its plan has already left that.
func (p *peer) bypasses() bool {
	uses := func(direct bool) bool {
		return p.has(func(w *path) bool { return w.peerUses != 0 && w.relay == nil == direct })
	}
	return uses(false) && !uses(true) || slices.ContainsFunc(p.where.lanes[:], func(l farLane) bool { return l.bypasses })
}
