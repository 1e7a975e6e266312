package server

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
)

// An intake hands one goroutine's datagrams to the relay, out of their envelopes if they are a browser's.
type intake struct {
	hand
	out relay.Send
	now time.Duration
	// shedding drops Media, to catch up.
	shedding bool
	// kept is the header of the last packet that the relay kept.
	kept wire.Header
}

// begin takes the time just after a read, and how long its n datagrams had waited. It reports whether they are fresh.
func (in *intake) begin(took time.Time, n int, waited time.Duration) bool {
	s := in.server
	if waited > staleAfter {
		s.meter.drop(stale, n)
		return false
	}
	s.meter.received(n, time.Duration(n)*waited)
	in.took, in.now = took, s.clock.at(took)
	return true
}

func (in *intake) take(from relay.Peer, datagram []byte) {
	if !from.Browser {
		in.receive(from, datagram)
		return
	}
	in.server.web.sessions.Open(in.now, from.Addr, datagram, func(_ netip.AddrPort, packet []byte) bool { return in.receive(from, packet) })
}

func (in *intake) receive(from relay.Peer, packet []byte) (kept bool) {
	h, _ := wire.ParseHeader(packet) // first, as the relay stamps over it
	if in.shedding && h.Type == wire.Media {
		in.server.meter.drop(shed, 1)
		return false
	}
	if kept = in.server.relay.Receive(in.now, from, packet, in.out) == relay.Kept; kept {
		in.kept = h
	}
	return kept
}

// A queue is overloaded once its packets have been late throughout overloadAfter, which is longer than a hiccup, and until it has shed none for as long.
const late, overloadAfter = 10 * time.Millisecond, 100 * time.Millisecond

// An overload watches a queue in which feedback and signs of life wait behind Media, as they do in envelopes, which all look alike.
type overload struct{ lateSince, until time.Duration }

// sheds takes how long each batch has waited, and reports whether to drop its Media.
func (o *overload) sheds(now, waited time.Duration) bool {
	if waited <= late {
		o.lateSince = 0
		return false
	}
	if o.lateSince = cmp.Or(o.lateSince, now); now >= o.until && now-o.lateSince <= overloadAfter {
		return false
	}
	o.until = now + overloadAfter
	return true
}
