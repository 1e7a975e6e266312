// Package datapath moves a relay's datagrams. Shards take them from sources, open their envelopes, hand them to the
// relay's logic, and give the copies to sinks. Sockets, eBPF rings and AF_XDP are behind those two interfaces.
//
// It is handed all that it needs, so that it can be run and timed without a server.
package datapath

import (
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/envelope"
	"github.com/harborline/harborline/internal/relay/kernel"
)

// A Plane is what one relay's workers share. Its fields are set before they start.
type Plane struct {
	Relay *relay.Relay
	// Capacity is the relay's, in calls.
	Capacity int
	// Clock turns the machine's time into the relay's.
	Clock func(time.Time) time.Duration
	// Natives is the port for plain packets. Browsers is the one for envelopes, which Sessions opens and seals. Those two may be nil.
	Natives, Browsers Port
	Sessions          *envelope.Sessions
	// Kernel may be nil.
	Kernel *kernel.Forwarder
	// Streams takes the packets for lanes over TLS and WebSockets.
	Streams relay.Send
	// Shapes reports whether the operator shapes what an interface sends, so that no frame may pass its queue by.
	Shapes func(device int) bool
	Log    *slog.Logger

	Meter        Meter
	rings        rings
	pressedUntil atomic.Int64
}

// A Port is a way to move UDP packets.
type Port interface {
	// Serve hands what arrives to the plane's relay, until the port is closed.
	Serve(*Plane)
	// Send may be called from any goroutine.
	Send(to netip.AddrPort, packet []byte) error
	// Number is the one that it listens on.
	Number() uint16
	// Overflows counts the packets that found no room in its buffers.
	Overflows() uint64
	// Close ends Serve. Its sockets last until Release, since another port's workers send by them.
	Close() error
	Release()
}

// BySockets is what the log says when the rings cannot be used.
const BySockets = "calls with browsers go by the sockets, at up to twice the cost"

func (p *Plane) now() time.Duration { return p.Clock(time.Now()) }

// Overflows counts the packets that found no room in either port's sockets.
func (p *Plane) Overflows() uint64 {
	if p.Browsers == nil {
		return p.Natives.Overflows()
	}
	return p.Natives.Overflows() + p.Browsers.Overflows()
}

// Release frees the ports and the rings, once no worker runs.
func (p *Plane) Release() {
	p.Natives.Release()
	if p.Browsers != nil {
		p.Browsers.Release()
	}
	p.rings.release()
}

var spareEnvelopes = sync.Pool{New: func() any { return new([envelope.MaxDatagram]byte) }}

// Send is the unbatched way out. It may be called from any goroutine.
func (p *Plane) Send(to relay.Peer, packet []byte) {
	switch {
	case to.TLS:
		p.Streams(to, packet)
	case to.Browser:
		buf := spareEnvelopes.Get().(*[envelope.MaxDatagram]byte)
		defer spareEnvelopes.Put(buf)
		if sealed := p.Sessions.Seal(buf[:], to.Addr, packet); sealed != nil {
			p.sendBy(p.Browsers, to.Addr, sealed, wire.Type(packet[0]))
		} else {
			p.Meter.Drop(Unsent, 1)
		}
	default:
		p.sendBy(p.Natives, to.Addr, packet, wire.Type(packet[0]))
	}
}

func (p *Plane) sendBy(port Port, to netip.AddrPort, datagram []byte, of wire.Type) {
	if port.Send(to, datagram) != nil {
		p.Meter.Drop(ifRefused(of), 1)
	} else {
		p.Meter.Sent(1, len(datagram))
	}
}

// A Hand holds packets from when they are read until what comes of them is sent. The process can be stopped in that time too.
type Hand struct {
	Plane *Plane
	// Took is set just after a read, and before its packets' age is judged.
	Took time.Time
}

// drops reports whether the n packets that are about to be sent were held too long, and if so counts them.
func (h *Hand) drops(n int) bool {
	old := time.Since(h.Took) > relay.StaleAfter
	if old {
		h.Plane.Meter.Drop(Stale, n)
	}
	return old
}

// Send is the plane's, for a packet that has not been held too long.
func (h *Hand) Send(to relay.Peer, packet []byte) {
	if !h.drops(1) {
		h.Plane.Send(to, packet)
	}
}
