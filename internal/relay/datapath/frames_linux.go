package datapath

import (
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/ring"
)

// A next hop is good for hopLife, or until the host's routes change. Then packets go by a socket, so that the host routes them afresh, and each HopRetry the program is asked what it saw.
const hopLife, HopRetry = 2 * time.Second, 2 * time.Millisecond

// frames is a worker's queues of the network cards, by AF_XDP, as a Sink. It takes the peers whose next hop it knows.
type frames struct {
	plane               *Plane
	nativePort, webPort uint16
	senders             map[uint32]*ring.Sender // by device
	// now and next are those of the last Room.
	now  time.Duration
	next *hop
	// These are yet to be counted.
	packets, bytes int
}

func newFrames(p *Plane, senders map[uint32]*ring.Sender) *frames {
	return &frames{plane: p, nativePort: p.Natives.Number(), webPort: p.Browsers.Number(), senders: senders}
}

// A hop is how to address a frame to one peer.
type hop struct {
	ring.Headers
	by                      *ring.Sender
	learned, expires, retry time.Duration
}

// hopTo returns nil if the packet must go by a socket.
func (f *frames) hopTo(flow *Flow) *hop {
	if len(f.senders) == 0 {
		return nil
	}
	h, to := &flow.hop, &flow.Peer
	changed := f.plane.rings.routes.changedAt()
	if h.by != nil && (h.learned < changed || h.by.Broken()) {
		*h = hop{}
	}
	if f.now >= h.retry {
		h.retry = f.now + HopRetry
		from := f.nativePort
		if to.Browser {
			from = f.webPort
		}
		if seen, age, ok := f.plane.Kernel.Hop(from, to.Addr); ok && age < min(hopLife/2, f.now-changed) {
			h.learned = f.now - age
			// Lives differ a little, or the hops of a crowd that came together would expire together.
			h.expires = f.now + hopLife - age - time.Duration(to.Addr.Port()%512)*time.Millisecond
			h.Headers, h.by, h.retry = seen.Headers(), f.senders[seen.Device], h.expires+HopRetry
			if f.plane.Shapes(int(seen.Device)) {
				h.by = nil
			}
		}
	}
	if f.now >= h.expires || h.by == nil {
		return nil
	}
	return h
}

func (f *frames) Room(now time.Duration, to *Flow, _ []byte) (room []byte, takes bool) {
	f.now = now
	if f.next = f.hopTo(to); f.next == nil {
		return nil, false
	}
	if room = f.next.by.Room(&f.next.Headers); room == nil {
		f.plane.Meter.Drop(CardBehind, 1)
	}
	return room, true
}

func (f *frames) Add(datagram []byte, _ wire.Type) {
	f.next.by.Add(f.now, &f.next.Headers, len(datagram))
	f.packets, f.bytes = f.packets+1, f.bytes+len(datagram)
}

func (f *frames) Flush() (waiting bool) {
	p := f.plane
	if f.packets > 0 {
		p.Meter.Sent(f.packets, f.bytes)
		f.packets, f.bytes = 0, 0
	}
	for device, out := range f.senders {
		dropped, behind := out.Flush(func() time.Duration { return p.now() - relay.StaleAfter })
		if waiting = waiting || behind; dropped > 0 {
			p.Meter.Drop(Stale, dropped)
		}
		if out.Broken() {
			delete(f.senders, device)
			p.Meter.Drop(CardBehind, out.Waiting())
			p.Log.Warn(BySockets, "why", "a queue of the network card is gone")
		}
	}
	return waiting
}
