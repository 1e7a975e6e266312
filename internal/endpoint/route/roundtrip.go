package route

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/seat"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A RoundTrip is a request that left no earlier than Sent, and its answer. Times are those of the Router's callers.
type RoundTrip struct {
	Network        string
	Sent, Returned time.Duration
	// Relay answered, and signed the time by its Clock. It is empty for a mirror.
	Relay string
	Clock time.Duration
}

// Timed reports a round trip that has just ended.
func (o *owner) Timed(l *seat.Lane, took time.Duration, relay string, clock time.Duration) {
	if o.config.Timed != nil {
		// A request's counter may be a few steps ahead of the time at which it was sent.
		now := o.Now + o.epoch
		o.config.Timed(RoundTrip{l.Network, now - took - 4*seat.CounterStep, now, relay, clock})
	}
}

// Queued returns how much longer than a probe a packet took from a relay, which stamped it with the given clock.
// A new relay's first packets have no others to be compared with, and may all have waited.
func (r *Router) Queued(now time.Duration, by Path, stamp wire.Stamp) time.Duration {
	if o := r.offsets(by); o.Known {
		return excess(now - r.epoch - o.Back - time.Duration(stamp.Clock)*wire.StampTick)
	}
	return 0
}

func (r *Router) offsets(by Path) seat.Offsets {
	if y, l := r.seats.Named(by.Relay), r.lanes[by.Near.Lane%wire.LanesPerParty]; y != nil && l != nil && y.Link(&l.Lane) != nil {
		return y.Link(&l.Lane).Offsets()
	}
	return seat.Offsets{}
}

// QueuedOut is the same for a packet that we sent to a relay, and that arrived at the given low bits of its clock.
func (r *Router) QueuedOut(sent time.Duration, by Path, at uint16) time.Duration {
	if o := r.offsets(by); o.Known {
		return excess(time.Duration(at)*wire.StampTick - o.Out - (sent - r.epoch))
	}
	return 0
}

// excess unwraps a difference between clocks of 16 bits. One that is absurd says nothing.
func excess(d time.Duration) time.Duration {
	return max(time.Duration(int16(d/wire.StampTick))*wire.StampTick, 0)
}

// NetworkOf names the network of one of our lanes, if it still exists.
func (r *Router) NetworkOf(lane wire.Lane) string {
	if l := r.lanes[lane%wire.LanesPerParty]; l != nil {
		return l.Network
	}
	return ""
}
