package datapath

import (
	"net/netip"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/envelope"
)

// An intake hands one goroutine's datagrams to the relay, out of their envelopes if they are a browser's.
type intake struct {
	Hand
	out relay.Send
	now time.Duration
	// pressure says what to drop, to catch up.
	pressure pressure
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
	if !in.shedsUnopened(datagram) {
		in.Plane.Sessions.Open(in.now, from.Addr, datagram, func(_ netip.AddrPort, packet []byte) bool { return in.receive(from, packet) })
	}
}

// shedsUnopened judges an envelope by its size. Were it opened first, the more came the less would be carried.
func (in *intake) shedsUnopened(datagram []byte) bool {
	sheds := in.pressure >= shedPictures && envelope.Holds(datagram) > relay.MostSmall
	if sheds {
		in.Plane.Meter.Drop(Shed, 1)
	}
	return sheds
}

func (in *intake) receive(from relay.Peer, packet []byte) (kept bool) {
	h, _ := wire.ParseHeader(packet) // first, as the relay stamps over it
	if in.pressure >= standing && h.Type == wire.Media && in.sheds(from, h, packet) {
		in.Plane.Meter.Drop(Shed, 1)
		return false
	}
	if kept = in.Plane.Relay.Receive(in.now, from, packet, in.out) == relay.Kept; kept {
		in.kept = h
	}
	return kept
}

// sheds is for Media in a queue that stands. What claims to be sound has been let past the pictures, so it is held to its share from the first.
func (in *intake) sheds(from relay.Peer, h wire.Header, packet []byte) bool {
	if !relay.ClaimsSound(h, len(packet)) {
		return in.pressure >= shedPictures
	}
	return in.pressure >= shedSound || in.Plane.Relay.OverSoundShare(in.now, from, h, packet)
}
