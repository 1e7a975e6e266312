package server

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"

	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/ring"
)

// rings carry the packets of calls with browsers past the kernel's IP and UDP layers. Handshakes, and whatever is unusual, keep to the sockets.
type rings struct {
	in  [][]*ring.Ring            // by family, and then by worker
	out []map[uint32]*ring.Sender // by worker, and then by device
}

// openRings needs the kernel's program. Its error says why some or all keep to the sockets.
func (s *Server) openRings() error {
	r, workers := &s.web.rings, s.config.webWorkers()
	mark := 1<<31 | rand.Uint32()<<8 // several relays may share a host
	ipv4, ipv6 := s.kernel.Families()
	for family, used := range []bool{ipv4, ipv6} {
		if used {
			in, err := ring.Open(family == 1, mark, workers)
			if errors.Is(err, os.ErrPermission) {
				return errors.New("packet rings need CAP_NET_RAW")
			} else if err != nil {
				return err
			}
			r.in = append(r.in, in)
		}
	}
	s.kernel.Divert(mark, workers)
	var failed error
	for range workers {
		senders := map[uint32]*ring.Sender{}
		for _, device := range s.kernel.Interfaces() {
			if out, err := ring.OpenSender(device.Index); err == nil {
				senders[uint32(device.Index)] = out
			} else {
				failed = fmt.Errorf("AF_XDP on %s: %w", device.Name, err)
			}
		}
		r.out = append(r.out, senders)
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
	for _, senders := range r.out {
		for _, out := range senders {
			out.Close()
		}
	}
}

// equip gives one of the browsers' workers its share, if there are any.
func (r *rings) equip(w *worker) {
	for _, family := range r.in {
		w.sources = append(w.sources, ringSource{family[w.index], w.server.web.port})
	}
	if r.out != nil {
		w.senders, w.hops = r.out[w.index], hops{byPeer: map[hopKey]*hop{}}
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
