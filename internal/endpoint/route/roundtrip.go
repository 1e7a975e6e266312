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
	// Within is the most by which the relay says that Clock is off, or 0 if it does not know.
	Within time.Duration
}

// Timed reports a round trip that has just ended.
func (o *owner) Timed(l *seat.Lane, took time.Duration, relay string, cookie wire.Cookie) {
	if o.config.Timed != nil {
		// A request's counter may be a few steps ahead of the time at which it was sent.
		now := o.Now + o.epoch
		o.config.Timed(RoundTrip{l.Network, now - took - 4*seat.CounterStep, now, relay, cookie.Clock, cookie.Within})
	}
}

// linkOf returns the near end of a path, or a nil link if it has none to a relay.
func (r *Router) linkOf(p Path) (*lane, *seat.Relay, *seat.Link) {
	if y, l := r.seats.Named(p.Relay), r.lanes[p.Near.Lane%wire.LanesPerParty]; y != nil && l != nil && l.leg() == p.Near {
		return l, y, y.Link(&l.Lane)
	}
	return nil, nil, nil
}

// Queued returns how much longer than a probe a packet took from the relay that stamped it, or 0 if that is unknown.
// A new relay's first packets have no others to be compared with, and may all have waited.
func (r *Router) Queued(now time.Duration, by Path, stamp wire.Stamp) time.Duration {
	const unused = 32 - wire.StampClockBits
	if _, _, k := r.linkOf(by); k != nil && k.Back != 0 {
		ticks := int32((now-r.epoch-k.Back)/wire.StampTick) - int32(stamp.Clock)
		return max(time.Duration(ticks<<unused>>unused)*wire.StampTick, 0)
	}
	return 0
}

// QueuedOut is the same for a packet that we sent to a relay, and that got there at the given low bits of its clock.
func (r *Router) QueuedOut(sent time.Duration, by Path, clock uint16) time.Duration {
	if _, _, k := r.linkOf(by); k != nil && k.Out != 0 {
		return max(time.Duration(int16(clock-uint16((sent-r.epoch+k.Out)/wire.StampTick)))*wire.StampTick, 0)
	}
	return 0
}

// Leap forgets how the relays' clocks stood to ours, which has leapt.
func (r *Router) Leap() { r.seats.Leap() }

// NetworkOf names the network of one of our lanes, if it still exists.
func (r *Router) NetworkOf(lane wire.Lane) string {
	if l := r.lanes[lane%wire.LanesPerParty]; l != nil {
		return l.Network
	}
	return ""
}
