package fabric

import (
	"cmp"
	"fmt"
	"net/netip"
	"sync/atomic"

	"github.com/harborline/harborline/internal/proving/lab/plumb"
	"github.com/harborline/harborline/internal/proving/link"
)

// unshapedKbps is the scenario format's default rate. No call comes near it, so
// a core link that fast needs no queue.
const unshapedKbps = 100000

// A Node is one machine: a namespace, and its ways into the fabric.
type Node struct {
	*plumb.Space
	ID string
	// Addr is its address, unless it is a party behind access links. Addr6 is set by AddIPv6.
	Addr, Addr6 netip.Addr

	fabric   *Fabric
	loop     *loop
	party    bool
	networks int
	cut
	cut4, cut6 cut
	degraded   atomic.Pointer[Link]
	// These belong to the loop. A nil core link is a blocked one.
	core  map[*Node]*Link
	holds map[*Node]*link.Hold
}

// A Port is one of a node's interfaces.
type Port struct {
	// Up and Down are its access link. A server's are nil.
	Up, Down *Link

	node      *Node
	tap       *plumb.Tap
	available atomic.Bool

	router    *plumb.Router
	public    netip.Addr
	symmetric bool
	mappings  int
}

// AddServer adds a node with a public address and no access link.
func (f *Fabric) AddServer(id string) (*Node, error) { return f.addHost(id, false) }

// AddCrowd adds a node like a server, that holds many parties: feedback to it is held.
func (f *Fabric) AddCrowd(id string) (*Node, error) { return f.addHost(id, true) }

func (f *Fabric) addHost(id string, party bool) (*Node, error) {
	addr := f.newAddr()
	space, tap, err := f.newHost(addr)
	if err != nil {
		return nil, err
	}
	n := f.newNode(id, space, f.loops[f.servers%len(f.loops)])
	f.servers++
	n.Addr, n.party = addr, party
	port := &Port{node: n, tap: tap}
	port.available.Store(true)
	f.ports.Store(addr, port)
	f.read(n.loop, tap, port.leave)
	return n, nil
}

// AddParty adds a node with no networks yet.
func (f *Fabric) AddParty(id string) (*Node, error) {
	space, err := f.newSpace()
	if err != nil {
		return nil, err
	}
	n := f.newNode(id, space, f.loops[0])
	n.party = true
	return n, nil
}

func (f *Fabric) newNode(id string, space *plumb.Space, on *loop) *Node {
	return &Node{Space: space, ID: id, fabric: f, loop: on, core: map[*Node]*Link{}, holds: map[*Node]*link.Hold{}}
}

// A NAT is what stands between an interface and its access link.
type NAT int

// The kinds of NAT. Both that translate let in only replies.
const (
	Cone      NAT = iota // one public port for each socket
	Symmetric            // one for each destination
	NoNAT
)

// AddNetwork gives a party an interface, which is not yet available.
func (n *Node) AddNetwork(name string, nat NAT, up, down LinkSpec) (_ *Port, err error) {
	f := n.fabric
	p := &Port{node: n, public: f.newAddr(), symmetric: nat == Symmetric}
	own := p.public
	if nat != NoNAT {
		own = netip.AddrFrom4([4]byte{10, own.As4()[2], own.As4()[3], 2})
	}
	if p.router, err = plumb.NewRouter(n.Space, name, n.networks, own); err != nil {
		return nil, err
	}
	n.networks++
	f.held.expectTLS(up.BlocksUDP || down.BlocksUDP)
	f.atClose = append(f.atClose, p.router.Close)
	p.tap = p.router.Tap
	if p.Up, err = f.newLink(n.loop, n.ID+"/"+name+"/up", up); err != nil {
		return nil, err
	}
	if p.Down, err = f.newLink(n.loop, n.ID+"/"+name+"/down", down); err != nil {
		return nil, err
	}
	f.ports.Store(p.public, p)
	f.read(n.loop, p.tap, p.leave)
	if nat == NoNAT {
		return p, nil
	}
	return p, p.translate()
}

// translate maps the port to its public address, on port numbers that it did not use last time.
func (p *Port) translate() error {
	const lowest, span, spans = 10000, 5000, 4 // all below the ports that sockets pick for themselves
	first := uint16(lowest + span*(p.mappings%spans))
	p.mappings++
	return p.router.Translate(plumb.NAT{Public: p.public, FirstPort: first, LastPort: first + span - 1, Symmetric: p.symmetric})
}

// Rebind gives a party's interface a new public address and port, and does not tell it.
func (p *Port) Rebind() error {
	f := p.node.fabric
	f.ports.Delete(p.public)
	p.public = f.newAddr()
	f.ports.Store(p.public, p)
	return p.translate()
}

// SetAvailable brings a party's interface up or takes it down. What is on its access link when it goes is lost.
func (p *Port) SetAvailable(available bool) error {
	switch was := p.available.Swap(available); {
	case available && !was:
		return p.router.Up()
	case was && !available:
		return p.router.Down()
	}
	return nil
}

// Connect joins two nodes by a core link, alike in both directions.
func (f *Fabric) Connect(a, b *Node, spec LinkSpec) error {
	f.held.expectTLS(spec.BlocksUDP)
	for _, way := range [][2]*Node{{a, b}, {b, a}} {
		from, to := way[0], way[1]
		l, err := f.newCoreLink(from.loop, from.ID+">"+to.ID, spec)
		if err != nil {
			return err
		}
		from.loop.do(func() { from.core[to] = l })
	}
	return nil
}

func (f *Fabric) newCoreLink(on *loop, name string, spec LinkSpec) (*Link, error) {
	if spec.Kbps >= unshapedKbps && len(spec.Trace) == 0 && spec.CrossKbps == 0 && len(spec.CrossTCP) == 0 {
		return f.newLine(on, name, spec), nil
	}
	return f.newLink(on, name, spec)
}

// Block lets nothing pass between two nodes.
func (f *Fabric) Block(a, b *Node) {
	a.loop.do(func() { a.core[b] = nil })
	b.loop.do(func() { b.core[a] = nil })
}

// Cut drops all that the node sends, and unless oneWay all that is sent to it.
func (n *Node) Cut(oneWay bool) {
	n.mute.Store(true)
	n.deaf.Store(!oneWay)
}

// Degrade puts a link before all that enters the node. With no Kbps it has no queue.
func (n *Node) Degrade(spec link.Spec) error {
	spec.Kbps = cmp.Or(spec.Kbps, unshapedKbps)
	l, err := n.fabric.newCoreLink(n.loop, n.ID+"/degraded", LinkSpec{Spec: spec})
	if err != nil {
		return fmt.Errorf("degrading %s: %w", n.ID, err)
	}
	n.degraded.Store(l)
	return nil
}

// Heal ends a Cut and a Degrade.
func (n *Node) Heal() {
	n.mute.Store(false)
	n.deaf.Store(false)
	n.degraded.Store(nil)
}
