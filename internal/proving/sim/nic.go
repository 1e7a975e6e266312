package sim

import (
	"net/netip"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/endpoint/signalling"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/link"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/tcp"
)

// A nic is one of a party's network interfaces, with the sockets that are open on it.
type nic struct {
	port
	party       *party
	spec        *scenario.Network
	private     netip.AddrPort
	lanes       map[netip.AddrPort]*lane
	life        int       // rises when its sockets are replaced
	couriers    []*client // for the report, one to each coordinator
	onlyResends bool
}

// CountOnlyResends tells parties no more of their new connections than what TCP sent again, as Apple's systems and Windows do.
func (w *World) CountOnlyResends() {
	for _, p := range w.parties {
		for _, n := range p.nics {
			n.onlyResends = true
		}
	}
}

func (p *party) newNIC(spec *scenario.Network, links duplex) *nic {
	w := p.world
	n := &nic{party: p, spec: spec, port: port{
		host: &p.host, duplex: links, off: !spec.AvailableAt(0),
		hold: link.HoldOf(w.scenario, w.random("hold "+p.id).Uint64()),
	}}
	if spec.NAT != "none" {
		n.nat = &nat{symmetric: spec.NAT == "symmetric", mapped: map[netip.AddrPort]netip.AddrPort{}}
	}
	n.receive = func(from netip.AddrPort, data []byte) {
		p.receive(wire.Datagram{Network: spec.Name, Addr: from, Data: data})
	}
	for _, window := range spec.Available {
		for _, at := range window {
			if at > 0 && at < w.scenario.Duration { // what is up at the end stays up
				w.At(at, n.toggle)
			}
		}
	}
	return n
}

func (n *nic) toggle() {
	p := n.party
	if off := !n.spec.AvailableAt(p.world.Now()); off != n.off {
		n.off = off
		n.open()
		p.do(p.tellNetworks)
	}
}

// open replaces the interface's sockets, so that it has new addresses and no connections.
func (n *nic) open() {
	w := n.party.world
	n.life++
	for _, s := range slices.Clone(n.host.streams) {
		if s.port == &n.port {
			s.close()
		}
	}
	n.private, n.lanes, n.couriers = w.newAddress(10, 0), map[netip.AddrPort]*lane{}, nil
	if w.publish(&n.port); n.nat == nil {
		n.private = n.public
	}
	for _, c := range w.coordinators {
		n.couriers = append(n.couriers, n.newClient(c))
	}
}

func (p *party) tellNetworks() {
	if p.endpoint == nil {
		return
	}
	var networks []route.Network
	var ways []signalling.Network
	for _, n := range p.nics {
		if !n.off {
			networks = append(networks, route.Network{Name: n.spec.Name, Addr: n.private, Metered: n.spec.Metered})
			ways = append(ways, sockets{n, n.life})
		}
	}
	p.endpoint.SetNetworks(p.now(), networks)
	p.greeter.SetNetworks(ways...)
	p.poll()
	p.greet()
}

func (p *party) receive(d wire.Datagram) {
	if p.endpoint == nil {
		return
	}
	p.endpoint.Receive(p.now(), d)
	p.poll()
	if len(d.Data) > 0 && !wire.Type(d.Data[0]).Sealed() {
		p.greet()
	}
}

func (p *party) transmit(d wire.Datagram) {
	p.route(d)
	if from := p.world.options.Overprotect; from > 0 && p.world.Now() >= from && wire.Type(d.Data[0]) == wire.Media && p.rand.IntN(10) < 4 {
		p.route(d)
	}
}

func (p *party) route(d wire.Datagram) {
	for _, n := range p.nics {
		switch {
		case n.spec.Name != d.Network || n.off:
		case d.TLS:
			l := n.lane(d.Addr)
			l.thrifty = d.Thrifty
			n.heed(l, d)
			l.send(d.Data)
		default:
			p.world.sendUDP(&n.port, d.Addr, d.Data)
		}
	}
}

// lane returns the connection to a relay, and dials it on first use.
func (n *nic) lane(to netip.AddrPort) *lane {
	if n.lanes[to] == nil {
		n.lanes[to] = n.dialLane(to)
	}
	return n.lanes[to]
}

func (n *nic) dialLane(to netip.AddrPort) (l *lane) {
	p, lanes, dialled := n.party, n.lanes, n.party.world.Now()
	l = newLane(p.world.dial(&n.port, to, tcp.MSS), func(data []byte) {
		l.dismissRival()
		p.receive(wire.Datagram{Network: n.spec.Name, Addr: to, TLS: true, Data: data})
	})
	if n.onlyResends {
		l.stream.countResent = p.endpoint.CountTCP
	} else if !p.world.options.UncountedTCP {
		l.stream.count = p.endpoint.CountTCP
	}
	l.stream.onReady = func() {
		l.trip = (l.now() - dialled) / 2 // TCP's, and then TLS's
		if old := lanes[to]; old != nil && old.alarm != nil && old.alarm.rival == l {
			lanes[to], old.alarm = l, nil
			old.close()
		}
		l.flush()
	}
	l.stream.onClose = func() {
		l.close()
		if lanes[to] == l {
			p.after(redialAfter/2+time.Duration(p.rand.Int64N(int64(redialAfter))), func() {
				if l.dismissRival(); lanes[to] == l {
					delete(lanes, to)
				}
			})
		}
	}
	l.watch(handshakeLimit)
	return l
}

// An alarm is a Ping that a lane in use has yet to answer. Once that is overdue a rival is dialled, which takes over if it is ready first.
type alarm struct{ rival *lane }

// heed sees each packet for a lane.
func (n *nic) heed(l *lane, d wire.Datagram) {
	kind := wire.Type(d.Data[0])
	if kind.Sealed() {
		l.usedUntil = l.now() + usedFor
	}
	running, alarmed := l.stream.ready && !l.stream.closed, l.alarm != nil && (l.alarm.rival == nil || !l.alarm.rival.stream.closed)
	if amiss := kind == wire.TypePing && l.now() < l.usedUntil; !amiss || !running || alarmed {
		return
	}
	raised := new(alarm)
	l.alarm = raised
	n.party.after(l.trip+rivalAfter, func() {
		if l.alarm == raised && n.lanes[d.Addr] == l && n.party.endpoint != nil {
			raised.rival = n.dialLane(d.Addr)
		}
	})
}

func (l *lane) dismissRival() {
	if l.alarm != nil && l.alarm.rival != nil {
		l.alarm.rival.close()
	}
	l.alarm = nil
}
