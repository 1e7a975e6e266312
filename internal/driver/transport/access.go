package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
)

// Networks says which interfaces a party may use: [AnyOf] the system's, or a [Supply].
type Networks interface {
	// List returns those that might lead to a cluster, the first choice first. The cluster's addresses may be unknown.
	List(cluster []netip.Addr) []Interface
	// Watch calls rescan whenever the list may have changed, until ctx ends.
	Watch(ctx context.Context, rescan func())
}

// Access is how one party reaches a cluster: its networks and proxy, and what it has learnt of names.
// Set its fields before its first use. It is safe for concurrent use.
type Access struct {
	Networks Networks
	// Coordinators are each a host:port.
	Coordinators []string
	Proxy        Proxy
	Names        Names
	Tried        Log
	doubts       doubts
	routes       routes
	// farRelay is one that a socket on loopback was asked to reach. It shows that the cluster is not all on this machine.
	farRelay atomic.Pointer[netip.Addr]
}

// List returns the interfaces that might lead to the cluster, the first choice first.
func (a *Access) List() []Interface {
	if relay := a.farRelay.Load(); relay != nil {
		return a.list([]netip.Addr{*relay}, a.Coordinators...)
	}
	return a.list(nil, a.Coordinators...)
}

func (a *Access) list(cluster []netip.Addr, servers ...string) []Interface {
	a.routes.forget() // first, since a change may have prompted this
	cluster = append(cluster, a.addressesOf(servers)...)
	all := a.Networks.List(cluster)
	for i := range all {
		all[i].access = a
	}
	return a.routes.permitted(all, cluster)
}

func (a *Access) addressesOf(servers []string) (known []netip.Addr) {
	for _, server := range servers {
		host, _ := split(server)
		known = append(known, a.Names.known(host)...)
	}
	return known
}

// Watch calls rescan at the start and whenever the List may have changed, until ctx ends.
func (a *Access) Watch(ctx context.Context, rescan func()) {
	a.await(ctx, a.Coordinators...)
	rescan()
	a.Networks.Watch(ctx, rescan)
}

var errNoNetwork = errors.New("no network is up")

// Dial connects by whichever interface answers first, since the system's own
// choice may be up and yet carry nothing.
func (a *Access) Dial(ctx context.Context, _, addr string) (net.Conn, error) {
	a.await(ctx, addr)
	var attempts []attempt
	for _, in := range a.list(nil, addr) {
		attempts = append(attempts, func(ctx context.Context) (*conn, error) { return in.dial(ctx, addr) })
	}
	if len(attempts) == 0 {
		return nil, errNoNetwork
	}
	return orNil(race(ctx, attempts...))
}

// Mirrors returns an address for each coordinator's mirror. One that has a name gets a stand-in, from the range
// that RFC 6666 keeps off the wire, and each Socket puts in its place what the name means at the time.
func (a *Access) Mirrors() (all []netip.AddrPort) {
	standIn := standIns.Addr()
	for _, server := range a.Coordinators {
		host, port := split(server)
		standIn = standIn.Next()
		if literal, err := netip.ParseAddr(host); err == nil {
			all = append(all, netip.AddrPortFrom(literal.Unmap(), port))
		} else {
			all = append(all, netip.AddrPortFrom(standIn, port))
		}
	}
	return all
}

var standIns = netip.MustParsePrefix("100::/64")

// StandsFor returns the present addresses of the coordinator that has a stand-in.
func (a *Access) StandsFor(standIn netip.AddrPort) []netip.Addr {
	i := slices.Index(a.Mirrors(), standIn)
	if i < 0 {
		return nil
	}
	host, _ := split(a.Coordinators[i])
	return a.Names.known(host)
}

// split leaves a bad address for the dial to refuse.
func split(hostPort string) (host string, port uint16) {
	host, digits, _ := net.SplitHostPort(hostPort)
	n, _ := net.LookupPort("tcp", digits)
	return host, uint16(n)
}
