package driver

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/driver/transport"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/endpoint/signalling"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A network is one interface in use: its socket, and its talks with the coordinators.
type network struct {
	*transport.Socket
	driver *Driver
	hush   context.CancelFunc
	// reached is set by each packet that is not a mirror's.
	reached atomic.Bool
}

func (n *network) close() {
	n.hush()
	n.Close()
}

// toSocket needs no lock, because a Rig may call it from anywhere.
func (d *Driver) toSocket(p wire.Datagram) {
	for _, n := range *d.sockets.Load() {
		if n.Name == p.Network {
			n.Send(p)
		}
	}
}

// keepNetworks is the only goroutine that opens and closes sockets.
func (d *Driver) keepNetworks() {
	d.running.Go(d.tellIfBlocked)
	d.config.Networks.Watch(d.ctx, d.rescan)
	d.mu.Lock()
	d.greeter.Close()
	d.mu.Unlock()
	for _, n := range *d.sockets.Load() {
		n.close()
	}
}

func (d *Driver) rescan() {
	before := *d.sockets.Load()
	var after []*network
	for _, in := range d.config.Networks.List() {
		if i := slices.IndexFunc(before, func(n *network) bool { return n.Interface == in && !n.Broken() }); i >= 0 {
			after = append(after, before[i])
		} else if n := d.open(in); n != nil {
			after = append(after, n)
		}
	}
	if slices.Equal(before, after) {
		return
	}
	d.sockets.Store(&after)
	d.step(d.announceNetworks)
	for _, n := range before {
		if !slices.Contains(after, n) {
			n.close()
			d.step(func(time.Duration) { d.countTCP(n) })
		}
	}
}

// open returns nil if the address cannot be bound yet. The next scan tries again.
func (d *Driver) open(in transport.Interface) *network {
	n := &network{driver: d}
	socket, err := transport.Open(in, d.config.Pin.ClientTLS(auth.Relay), func(p wire.Datagram) {
		if !n.reached.Load() && !slices.Contains(d.config.Endpoint.Mirrors, p.Addr) {
			n.reached.Store(true)
		}
		d.receive(p)
	})
	if err != nil {
		return nil
	}
	ctx, hush := context.WithCancel(d.ctx)
	for i := range d.config.Coordinators {
		d.running.Go(func() { d.watchByUDP(ctx, in, i) })
	}
	n.Socket, n.hush = socket, hush
	return n
}

func (d *Driver) announceNetworks(now time.Duration) {
	var list []route.Network
	var ways []signalling.Network
	for _, n := range *d.sockets.Load() {
		list = append(list, route.Network{Name: n.Name, Addr: n.Local(), Metered: d.metered[n.Name], RelayedOnly: n.RelayedOnly})
		ways = append(ways, n)
	}
	d.greeter.SetNetworks(ways...)
	d.endpoint.SetNetworks(now, list)
}

// SetMetered marks an interface, which need not be up.
func (d *Driver) SetMetered(name string, metered bool) {
	d.step(func(now time.Duration) {
		d.metered[name] = metered
		d.announceNetworks(now)
	})
}
