package datapath

import (
	"maps"
	"time"

	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/ring"
	"github.com/harborline/harborline/internal/sys/prefetch"
)

// A next hop is good for hopLife, or until the host's routes change. Then packets go by a socket, so that the host routes them afresh, and each HopRetry the program is asked what it saw.
const hopLife, HopRetry = 2 * time.Second, 2 * time.Millisecond

// frames is a worker's queues of the network cards, by AF_XDP, as a Sink. It takes the peers whose next hop it knows.
type frames struct {
	plane               *Plane
	nativePort, webPort uint16
	senders             map[uint32]*ring.Sender // by device
	hops                hops
	// now and next are those of the last Room.
	now  time.Duration
	next *hop
	// These are yet to be counted.
	packets, bytes int
}

func newFrames(p *Plane, senders map[uint32]*ring.Sender) *frames {
	return &frames{plane: p, nativePort: p.Natives.Number(), webPort: p.Browsers.Number(), senders: senders, hops: hops{byPeer: map[hopKey]*hop{}}}
}

// hops are one worker's.
type hops struct {
	byPeer map[hopKey]*hop
	swept  time.Duration
}

// A hopKey is a Peer as plain bytes, which hash faster.
type hopKey struct {
	addr       [16]byte
	port, from uint16
}

func (f *frames) hopKey(to relay.Peer) hopKey {
	key := hopKey{to.Addr.Addr().As16(), to.Addr.Port(), f.nativePort}
	if to.Browser {
		key.from = f.webPort
	}
	return key
}

type hop struct {
	ring.Headers
	by                      *ring.Sender
	learned, expires, retry time.Duration
}

// hopTo returns nil if the packet must go by a socket.
func (f *frames) hopTo(to relay.Peer) *hop {
	if len(f.senders) == 0 {
		return nil
	}
	key := f.hopKey(to)
	h := f.hops.find(f.now, key)
	changed := f.plane.rings.routes.changedAt()
	if h.by != nil && (h.learned < changed || h.by.Broken()) {
		*h = hop{}
	}
	if f.now >= h.retry {
		h.retry = f.now + HopRetry
		if seen, age, ok := f.plane.Kernel.Hop(key.from, to.Addr); ok && age < min(hopLife/2, f.now-changed) {
			h.learned = f.now - age
			// Lives differ a little, or the hops of a crowd that came together would expire together.
			h.expires = f.now + hopLife - age - time.Duration(key.port%512)*time.Millisecond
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

func (all *hops) find(now time.Duration, key hopKey) *hop {
	h := all.byPeer[key]
	if h != nil {
		return h
	}
	if now > all.swept+hopLife {
		all.swept = now
		maps.DeleteFunc(all.byPeer, func(_ hopKey, h *hop) bool { return now > h.retry+hopLife })
	}
	h = new(hop)
	all.byPeer[key] = h
	return h
}

func (f *frames) Room(now time.Duration, to relay.Peer) (room []byte, takes bool) {
	f.now = now
	if f.next = f.hopTo(to); f.next == nil {
		return nil, false
	}
	if room = f.next.by.Room(&f.next.Headers); room == nil {
		f.plane.Meter.Drop(CardBehind, 1)
	}
	return room, true
}

func (f *frames) Add(datagram, _ []byte) {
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

func (f *frames) Footprint(to relay.Peer, list *prefetch.List) {
	if h := f.hops.byPeer[f.hopKey(to)]; h != nil {
		prefetch.Add(list, h)
	}
}
