package datapath

import (
	"errors"
	"fmt"
	"maps"
	"os"

	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/kernel"
	"github.com/harborline/harborline/internal/relay/ring"
	"github.com/harborline/harborline/internal/sys/cpu"
)

// rings carry the packets of calls with browsers past the kernel's IP and UDP layers. Handshakes, and whatever is unusual, keep to the sockets.
type rings struct {
	in     []*ring.Ring              // by worker
	out    []map[uint32]*ring.Sender // by worker, and then by device
	routes *routes
	homes  homes
}

// OpenRings gives each of the browsers' workers its own. Its error says why some or all keep to the sockets.
func (p *Plane) OpenRings(program *kernel.Forwarder, workers int) error {
	r := &p.rings
	var err error
	for len(r.in) < workers && err == nil {
		var in *ring.Ring
		if in, err = ring.Open(); err == nil {
			r.in = append(r.in, in)
		}
	}
	if err == nil {
		r.routes, err = watchRoutes(p.now)
	}
	if err == nil {
		err = program.Divert(r.in)
	}
	if err != nil {
		r.release()
		r.in, r.routes = nil, nil
		return err
	}
	r.homes.find(workers)
	var failed error
	for range workers {
		senders := map[uint32]*ring.Sender{}
		for _, device := range program.Interfaces() {
			if out, err := ring.OpenSender(device); err == nil {
				senders[uint32(device.Index)] = out
			} else if errors.Is(err, os.ErrPermission) {
				failed = errors.New("AF_XDP needs CAP_NET_RAW")
			} else {
				failed = fmt.Errorf("AF_XDP on %s: %w", device.Name, err)
			}
		}
		r.out = append(r.out, senders)
	}
	return failed
}

// Senders counts, for each of the browsers' workers, the interfaces that it was given a queue of.
func (p *Plane) Senders() (counts []int) {
	for _, senders := range p.rings.out {
		counts = append(counts, len(senders))
	}
	return counts
}

func (r *rings) release() {
	r.routes.close()
	for _, in := range r.in {
		in.Close()
	}
	for _, senders := range r.out {
		for _, out := range senders {
			out.Close()
		}
	}
}

// equip gives one of the browsers' workers its share, if there are any.
func (r *rings) equip(w *worker) {
	if r.homes.cores != nil {
		w.home = cpu.NewHome(r.homes.cores[w.index], r.homes.cores)
	}
	if r.in != nil {
		w.inlets = append(w.inlets, ringSource{r.in[w.index], w.Plane.Browsers.Number()})
		w.outlets, w.ringed = append(w.outlets, newFrames(w.Plane, maps.Clone(r.out[w.index]))), true
	}
}

type ringSource struct {
	*ring.Ring
	webPort uint16
}

func (r ringSource) FDs() []int { return []int{r.Maps()[0].FD(), r.Maps()[1].FD()} }

func (r ringSource) Datagram(i int) (_ relay.Peer, _ []byte, lent bool) {
	from, port, datagram := r.Packet(i)
	return relay.Peer{Addr: from, Browser: port == r.webPort}, datagram, false
}
