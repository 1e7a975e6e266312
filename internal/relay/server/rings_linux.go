package server

import (
	"errors"
	"maps"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/ring"
)

// rings carry the packets of calls with browsers past the kernel's IP and UDP layers. Handshakes, and whatever is unusual, keep to the sockets.
type rings struct {
	in  [][]*ring.Ring // by family, and then by worker
	out []int          // by worker
}

// openRings needs the kernel's program. Its error says why browsers keep to the sockets.
func (s *Server) openRings() error {
	r, workers := &s.web.rings, s.config.webWorkers()
	mark := 'h'<<24 | uint32(s.web.port)<<8 // several relays may share a host
	var failed error
	ipv4, ipv6 := s.kernel.Families()
	for family, used := range []bool{ipv4, ipv6} {
		if used {
			in, err := ring.Open(family == 1, mark, workers)
			r.in, failed = append(r.in, in), errors.Join(failed, err)
		}
	}
	for range workers {
		fd, err := ring.OpenSender()
		if failed = errors.Join(failed, err); err == nil {
			enlargeBuffers(uintptr(fd))
			r.out = append(r.out, fd)
		}
	}
	if failed == nil {
		s.kernel.Divert(mark, workers)
		return nil
	}
	r.release()
	if *r = (rings{}); errors.Is(failed, os.ErrPermission) {
		return errors.New("packet sockets need CAP_NET_RAW")
	}
	return failed
}

func (r *rings) overflows() (n uint64) {
	for _, family := range r.in {
		for _, in := range family {
			n += in.Drops()
		}
	}
	return n
}

func (r *rings) release() {
	for _, family := range r.in {
		for _, in := range family {
			in.Close()
		}
	}
	for _, fd := range r.out {
		unix.Close(fd)
	}
}

// equip gives one of the browsers' workers its share, if there are any.
func (r *rings) equip(w *worker) {
	for _, family := range r.in {
		w.sources = append(w.sources, ringSource{family[w.index], w.server.web.port})
	}
	if r.out != nil {
		w.frames, w.hops = newOutbox(r.out[w.index], &w.hand), hops{byPeer: map[hopKey]*hop{}}
	}
}

type ringSource struct {
	*ring.Ring
	webPort uint16
}

func (r ringSource) Datagram(i int) (relay.Peer, []byte) {
	from, port, datagram := r.Packet(i)
	return relay.Peer{Addr: from, Browser: port == r.webPort}, datagram
}

// A next hop is good for hopLife. Then packets go by a socket, so that the host routes them afresh, and each hopRetry the program is asked what it saw.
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
	expires, retry time.Duration
}

// headersFor returns nil if the packet must go by a socket.
func (w *worker) headersFor(to relay.Peer) *ring.Headers {
	if w.frames == nil {
		return nil
	}
	key := w.hopKey(to)
	h := w.hops.find(w.now, key)
	if w.now >= h.retry {
		h.retry = w.now + hopRetry
		if seen, age, ok := w.server.kernel.Hop(key.from, to.Addr); ok && age < hopLife/2 {
			w.flush() // what went by the socket must not be overtaken
			// Lives differ a little, or the hops of a crowd that came together would expire together.
			h.Headers, h.expires = seen.Headers(), w.now+hopLife-age-time.Duration(key.port%512)*time.Millisecond
			h.retry = h.expires + hopRetry
		}
	}
	if w.now >= h.expires {
		return nil
	}
	return &h.Headers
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

func (w *worker) addFrame(h *ring.Headers, to relay.Peer, packet []byte) {
	if trialWay != "" {
		w.addTrial(h, to, packet)
		return
	}
	room, name := w.frames.room()
	if datagram := w.wrap(room[h.Size():h.Size()], to, packet); datagram != nil {
		frame := room[:h.Size()+len(datagram)]
		h.Put(frame)
		*(*unix.RawSockaddrLinklayer)(unsafe.Pointer(name)) = h.Address()
		w.frames.add(frame, len(datagram))
	}
}
