package fabric

import (
	"net/netip"
	"sync/atomic"

	"github.com/harborline/harborline/internal/proving/lab/plumb"
)

// twin returns the IPv6 address that goes with a public IPv4 one. RFC 3849 sets the prefix aside.
func twin(four netip.Addr) netip.Addr {
	b := four.As4() // in the network's half, since servers take all of a /64 for one sender
	return netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, b[2], b[3], 15: 1})
}

// AddIPv6 gives a server its Addr6.
func (n *Node) AddIPv6() error {
	n.Addr6 = twin(n.Addr)
	port, _ := n.fabric.ports.Load(n.Addr)
	n.fabric.ports.Store(n.Addr6, port)
	return n.Space.AddIPv6(n.Addr6)
}

// AddIPv6 gives a party's interface an address that no NAT translates. With only, it has no IPv4 address, though its router does.
func (p *Port) AddIPv6(only bool) error {
	p.node.fabric.ports.Store(twin(p.public), p)
	return p.router.AddIPv6(twin(p.public), only)
}

// Router returns the namespace between a party's interface and its access link.
func (p *Port) Router() *plumb.Space { return p.router.Space() }

// Wall leaves a party's interface a way to its router's own programs, and to nothing beyond.
func (p *Port) Wall() error {
	p.node.fabric.held.expectTLS(true)
	return p.router.StopForwarding()
}

// A cut says in which directions a node's packets are dropped.
type cut struct{ mute, deaf atomic.Bool }

// CutFamily sets whether the node's packets of IPv6, or else of IPv4, are dropped on their way out and in.
func (n *Node) CutFamily(six, out, in bool) {
	n.familyCut(six).mute.Store(out)
	n.familyCut(six).deaf.Store(in)
}

func (n *Node) familyCut(six bool) *cut {
	if six {
		return &n.cut6
	}
	return &n.cut4
}
