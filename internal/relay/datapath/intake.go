package datapath

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
)

// An intake hands one goroutine's datagrams to the relay, out of their envelopes if they are a browser's.
type intake struct {
	Hand
	out relay.Send
	now time.Duration
	// shedding drops Media, to catch up.
	shedding bool
	// kept is the header of the last packet that the relay kept.
	kept wire.Header
}

// begin takes the time just after a read, and how long its n datagrams had waited. It reports whether they are fresh.
func (in *intake) begin(took time.Time, n int, waited time.Duration) bool {
	if waited > relay.StaleAfter {
		in.Plane.Meter.Drop(Stale, n)
		return false
	}
	in.Plane.Meter.Received(n, time.Duration(n)*waited)
	in.Took, in.now = took, in.Plane.Clock(took)
	return true
}

func (in *intake) take(from relay.Peer, datagram []byte) {
	if !from.Browser {
		in.receive(from, datagram)
		return
	}
	in.Plane.Sessions.Open(in.now, from.Addr, datagram, func(_ netip.AddrPort, packet []byte) bool { return in.receive(from, packet) })
}

func (in *intake) receive(from relay.Peer, packet []byte) (kept bool) {
	h, _ := wire.ParseHeader(packet) // first, as the relay stamps over it
	if in.shedding && h.Type == wire.Media {
		in.Plane.Meter.Drop(Shed, 1)
		return false
	}
	if kept = in.Plane.Relay.Receive(in.now, from, packet, in.out) == relay.Kept; kept {
		in.kept = h
	}
	return kept
}

// A queue is overloaded once its packets have been Late throughout OverloadAfter, which is longer than a hiccup, and until it has shed none for as long.
const Late, OverloadAfter = 10 * time.Millisecond, 100 * time.Millisecond

// An overload watches a queue in which feedback and signs of life wait behind Media, as they do in envelopes, which all look alike.
type overload struct{ lateSince, until time.Duration }

// sheds takes how long each batch has waited, and reports whether to drop its Media.
func (o *overload) sheds(now, waited time.Duration) bool {
	if waited <= Late {
		o.lateSince = 0
		return false
	}
	if o.lateSince = cmp.Or(o.lateSince, now); now >= o.until && now-o.lateSince <= OverloadAfter {
		return false
	}
	o.until = now + OverloadAfter
	return true
}
