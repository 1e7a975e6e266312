package route

import (
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// AskDigest is seat.Seats.AskDigest.
func (r *Router) AskDigest(now time.Duration, try int, m wire.DigestAsk, out Output) (rtt time.Duration) {
	if r.left {
		return 0
	}
	return r.seats.AskDigest(now-r.epoch, try, m, out.Control)
}

// ReadDigest is seat.Seats.ReadDigest.
func (r *Router) ReadDigest(d wire.Datagram) (slice []byte, ok bool) {
	if l := r.laneOn(d.Network, d.TLS); l != nil {
		return r.seats.ReadDigest(&l.Lane, d.Addr, d.Data)
	}
	return nil, false
}
