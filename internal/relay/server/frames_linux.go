package server

import (
	"maps"
	"time"

	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/ring"
)

// A next hop is good for hopLife, or until the host's routes change. Then packets go by a socket, so that the host routes them afresh, and each hopRetry the program is asked what it saw.
const hopLife, hopRetry = 2 * time.Second, 2 * time.Millisecond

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

func (w *worker) hopKey(to relay.Peer) hopKey {
	key := hopKey{to.Addr.Addr().As16(), to.Addr.Port(), w.server.config.Listen.Port()}
	if to.Browser {
		key.from = w.server.web.port
	}
	return key
}

type hop struct {
	ring.Headers
	by                      *ring.Sender
	learned, expires, retry time.Duration
}

// hopTo returns nil if the packet must go by a socket.
func (w *worker) hopTo(to relay.Peer) *hop {
	if len(w.senders) == 0 {
		return nil
	}
	key := w.hopKey(to)
	h := w.hops.find(w.now, key)
	changed := w.server.web.rings.routes.changedAt()
	if h.by != nil && (h.learned < changed || h.by.Broken()) {
		*h = hop{}
	}
	if w.now >= h.retry {
		h.retry = w.now + hopRetry
		if seen, age, ok := w.server.kernel.Hop(key.from, to.Addr); ok && age < min(hopLife/2, w.now-changed) {
			h.learned = w.now - age
			// Lives differ a little, or the hops of a crowd that came together would expire together.
			h.expires = w.now + hopLife - age - time.Duration(key.port%512)*time.Millisecond
			h.Headers, h.by, h.retry = seen.Headers(), w.senders[seen.Device], h.expires+hopRetry
			if w.server.host.shapes(int(seen.Device)) {
				h.by = nil
			}
		}
	}
	if w.now >= h.expires || h.by == nil {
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

func (w *worker) addFrame(h *hop, to relay.Peer, packet []byte) {
	if room := h.by.Room(&h.Headers); room == nil {
		w.server.meter.drop(cardBehind, 1)
	} else if datagram := w.wrap(room, to, packet); datagram != nil {
		h.by.Add(w.now, &h.Headers, len(datagram))
		w.frames, w.framedBytes = w.frames+1, w.framedBytes+len(datagram)
	}
}

// flushFrames reports whether some must wait for a card.
func (w *worker) flushFrames() (waiting bool) {
	s := w.server
	if w.frames > 0 {
		s.meter.sent(w.frames, w.framedBytes)
		w.frames, w.framedBytes = 0, 0
	}
	for device, out := range w.senders {
		dropped, behind := out.Flush(func() time.Duration { return s.clock.now() - staleAfter })
		if waiting = waiting || behind; dropped > 0 {
			s.meter.drop(stale, dropped)
		}
		if out.Broken() {
			delete(w.senders, device)
			s.meter.drop(cardBehind, out.Waiting())
			s.config.Log.Warn(bySockets, "why", "a queue of the network card is gone")
		}
	}
	return waiting
}
