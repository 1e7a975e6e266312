package route

import (
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// Unheard says that the relay of a path has stopped getting our media.
func (r *Router) Unheard(now time.Duration, by Path) {
	if w := r.find(by); w != nil && r.seats.Unheard(now-r.epoch, w.relay, w.link) {
		r.touch(now)
	}
}

// Ends returns the lane that a datagram came in on, and the relay that it is from.
func (r *Router) Ends(d wire.Datagram) (near Leg, relay string, ok bool) {
	l, y := r.laneOn(d.Network, d.TLS), r.seats.At(d.Addr)
	if l == nil || y == nil {
		return Leg{}, "", false
	}
	return l.leg(), y.ID(), true
}
