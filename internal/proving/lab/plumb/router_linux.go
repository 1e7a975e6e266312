package plumb

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// routerAddr is every router's address, as its party sees it.
var routerAddr = netip.AddrFrom4([4]byte{169, 254, 0, 1})

// A Router joins one of a party's interfaces to the lab, and can translate its addresses.
//
//	party: lte ---- inside :router: eth0 ---- Tap
type Router struct {
	*Tap
	own, party *Space
	dev        netlink.Link
	addrs      []netip.Addr // the party's
}

// NewRouter gives party its nth interface, which is down. Until Translate, addr is its public address too.
func NewRouter(party *Space, name string, n int, addr netip.Addr) (*Router, error) {
	own, err := NewSpace()
	if err != nil {
		return nil, err
	}
	tap, err := NewTap(own, netip.Addr{})
	if err != nil {
		own.Close()
		return nil, err
	}
	r := &Router{Tap: tap, own: own, party: party}
	if err := r.cable(name, n, addr); err != nil {
		r.Close()
		return nil, fmt.Errorf("making interface %q: %w", name, err)
	}
	return r, nil
}

func (r *Router) cable(name string, n int, addr netip.Addr) error {
	// The index also serves as the interface's metric and routing table. It differs
	// from the peer's, or the kernel would take up to a second to notice a carrier.
	attrs := netlink.NewLinkAttrs()
	attrs.Name, attrs.Index = name, 100+n
	veth := netlink.NewVeth(attrs)
	veth.PeerName, veth.PeerNamespace = "inside", netlink.NsFd(r.own.ns)
	if err := r.party.netlink.LinkAdd(veth); err != nil {
		return err
	}
	r.dev = veth
	inside, err := r.own.netlink.LinkByName("inside")
	if err != nil {
		return err
	}
	return errors.Join(r.own.Do(func() error { return sysctl("ipv4/ip_forward", "1") }), r.own.netlink.LinkSetUp(inside), r.assign(inside, addr))
}

func gatewayOf(addr netip.Addr) netip.Addr {
	if addr.Is6() {
		return gateway6
	}
	return routerAddr
}

// assign routes one more address to the party's interface, and what comes from that address by it.
func (r *Router) assign(inside netlink.Link, addr netip.Addr) error {
	r.addrs = append(r.addrs, addr)
	bySource := netlink.NewRule()
	bySource.Src, bySource.Table = alone(addr), r.dev.Attrs().Index
	return errors.Join(
		r.party.netlink.RuleAdd(bySource),
		r.own.netlink.AddrAdd(inside, &netlink.Addr{IPNet: alone(gatewayOf(addr))}),
		r.own.netlink.RouteAdd(&netlink.Route{LinkIndex: inside.Attrs().Index, Dst: alone(addr), Scope: netlink.SCOPE_LINK}))
}

// Space returns the router's own namespace.
func (r *Router) Space() *Space { return r.own }

// StopForwarding has the router drop the party's IPv4 packets, unless they are for the router itself.
func (r *Router) StopForwarding() error {
	return r.own.Do(func() error { return sysctl("ipv4/ip_forward", "0") })
}

// Up brings the party's interface up, with its addresses and default routes.
func (r *Router) Up() error {
	index := r.dev.Attrs().Index
	err := r.party.netlink.LinkSetUp(r.dev)
	for _, addr := range r.addrs {
		route := func(table int) error {
			return r.party.netlink.RouteAdd(&netlink.Route{
				LinkIndex: index, Gw: gatewayOf(addr).AsSlice(), Flags: unix.RTNH_F_ONLINK, Priority: index, Table: table})
		}
		// The address comes last, since it is what the party looks for.
		err = errors.Join(err, route(unix.RT_TABLE_MAIN), route(index), r.party.netlink.AddrAdd(r.dev, &netlink.Addr{IPNet: alone(addr)}))
	}
	return err
}

// Down takes the party's interface down, and its addresses and routes with it.
func (r *Router) Down() error {
	err := r.party.netlink.LinkSetDown(r.dev)
	if first := r.addrs[0]; first.Is4() { // the kernel removes only those of IPv6
		err = errors.Join(err, r.party.netlink.AddrDel(r.dev, &netlink.Addr{IPNet: alone(first)}))
	}
	return err
}

// A NAT is how a router translates. It lets in only replies from the very address and port that was sent to.
type NAT struct {
	Public              netip.Addr
	FirstPort, LastPort uint16
	// Symmetric gives each destination a port of its own, which defeats hole punching.
	Symmetric bool
}

// Translate starts the kernel's NAT, or changes it and forgets every mapping.
func (r *Router) Translate(nat NAT) error {
	conn, err := nftables.New(nftables.WithNetNSFd(int(r.own.ns)))
	if err != nil {
		return err
	}
	conn.FlushRuleset()
	table := conn.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "nat"})
	chain := conn.AddChain(&nftables.Chain{Name: "out", Table: table, Type: nftables.ChainTypeNAT,
		Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityNATSource})
	conn.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
		&expr.Meta{Key: expr.MetaKeyOIFNAME, Register: 1},
		&expr.Cmp{Register: 1, Data: []byte("eth0\x00")},
		&expr.Immediate{Register: 1, Data: nat.Public.AsSlice()},
		&expr.Immediate{Register: 2, Data: binaryutil.BigEndian.PutUint16(nat.FirstPort)},
		&expr.Immediate{Register: 3, Data: binaryutil.BigEndian.PutUint16(nat.LastPort)},
		&expr.NAT{Type: expr.NATTypeSourceNAT, Family: unix.NFPROTO_IPV4,
			RegAddrMin: 1, RegProtoMin: 2, RegProtoMax: 3, FullyRandom: nat.Symmetric},
	}})
	// What has no mapping keeps its public destination, and must vanish without making one.
	unasked := &netlink.Route{Dst: alone(nat.Public), Type: unix.RTN_BLACKHOLE}
	err = errors.Join(r.own.netlink.RouteAdd(unasked), conn.Flush(), r.own.netlink.ConntrackTableFlush(netlink.ConntrackTable))
	if err != nil {
		return fmt.Errorf("setting up NAT (does the kernel have nf_tables and nf_nat?): %w", err)
	}
	return nil
}

// Close removes the router and the party's interface.
func (r *Router) Close() {
	r.Tap.Close()
	r.own.Close()
}
