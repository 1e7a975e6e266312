package transport

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/endpoint/blame"
)

// A socket that is tied to an interface leaves by it whatever the routes say. That is how a call holds a phone's second
// network, and it would also take the call around a VPN. So each destination is held against the system's own route:
// another network may stand in for that one only if it has as good a route, which loses by its rank alone, and the
// system's is not a tunnel. See journal/around-the-vpn.md.

// ErrRuledOut is the outcome of a Step that was not taken.
var ErrRuledOut = errors.New("the system's routes rule it out, as under a VPN")

const (
	// verdictLife is for changes that the system does not announce.
	verdictLife = rescanEvery
	// maxSought is well above the relays that one call considers.
	maxSought = 32
)

// A route is what the system would do with a packet from a socket that is not tied. The zero value is no route.
type route struct {
	// index is the interface's, and from the address that it would send from.
	index int
	from  netip.Addr
	// bits is the length of the route's prefix, where the system tells.
	bits int
	// tunnel is set for a VPN: a device of that kind, or a route that overrides the default one.
	tunnel bool
	// barred is set for a route that discards, as a VPN's does while its tunnel is down.
	barred bool
	// home is set for an address of this machine.
	home bool
}

// routes remembers what the system has said, until it may have changed.
type routes struct {
	mu       sync.Mutex
	since    time.Time
	to       map[netip.Addr]route
	verdicts map[trip]bool
	// bySource has the route of each of our addresses, for as long as the interfaces are as listed. Windows is slow to list them.
	bySource map[netip.Addr]route
	listed   []Interface
	// sought are the latest servers that a network was asked to reach, and might not. One that is not in use may lead there.
	sought []netip.Addr
}

// A trip is from one interface to one address.
type trip struct {
	index    int
	from, to netip.Addr
}

func (r *routes) forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.since = time.Time{}
}

// lock begins a question, whose answer is no older than verdictLife.
func (r *routes) lock() {
	if r.mu.Lock(); time.Since(r.since) > verdictLife {
		r.since = time.Now()
		clear(r.to)
		clear(r.verdicts)
	}
}

func (r *routes) of(to netip.Addr) route {
	found, known := r.to[to]
	if !known {
		found = r.ask(to)
		put(&r.to, to, found)
	}
	return found
}

// seek has the next list of networks lead to a server, if this one may not.
func (i Interface) seek(server netip.Addr) {
	if i.mayReach(server) {
		return
	}
	r := &i.access.routes
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Contains(r.sought, server) {
		r.sought = append(r.sought[max(len(r.sought)+1-maxSought, 0):], server)
	}
}

// leads returns the addresses that show whether the party is under a VPN: the cluster's, and one for the rest of the world.
// They are of IPv4 if that has any route, since a tunnel for IPv6 alone is how some networks get IPv6.
func (r *routes) leads(cluster []netip.Addr) []netip.Addr {
	fours, sixes := byFamily(slices.DeleteFunc(slices.Concat(cluster, anywhere), isLocal))
	if slices.ContainsFunc(fours, func(a netip.Addr) bool { return r.of(a) != route{} }) {
		return fours
	}
	return sixes
}

func (r *routes) underVPN(cluster []netip.Addr) bool {
	return slices.ContainsFunc(r.leads(cluster), func(a netip.Addr) bool { return r.of(a).tunnel || r.of(a).barred })
}

// allow is the verdict on one trip.
func (r *routes) allow(i Interface, to netip.Addr, cluster []netip.Addr) bool {
	system := r.of(to)
	switch {
	case system.home:
		return true
	case system.barred:
		return false
	case system.tunnel: // IPsec has no device, and takes only what is from its own address
		return system.index == i.Index && (to.Is6() || system.from == i.Addr)
	case !r.underVPN(cluster):
		return system.index == i.Index || i.standsIn(to, system)
	}
	// Many a VPN forgets IPv6. The bare network's is used only for a cluster that has nothing else.
	needed := to.Is4() || len(cluster) > 0 && !slices.ContainsFunc(cluster, netip.Addr.Is4)
	return system.index == i.Index && needed
}

// mayReach reports whether the system's routes let this interface send to an address.
func (i Interface) mayReach(to netip.Addr) bool {
	if !i.routed || isLocal(to) {
		return true
	}
	r, t := &i.access.routes, trip{i.Index, i.Addr, to}
	r.lock()
	defer r.mu.Unlock()
	allowed, known := r.verdicts[t]
	if !known {
		allowed = r.allow(i, to, i.access.addressesOf(i.access.Coordinators))
		put(&r.verdicts, t, allowed)
	}
	return allowed
}

// permitted leaves out the interfaces that the routes have no use for. Under a VPN, it marks those that are left beside it.
func (r *routes) permitted(all []Interface, cluster []netip.Addr) (kept []Interface) {
	r.lock()
	defer r.mu.Unlock()
	if !slices.Equal(all, r.listed) {
		r.bySource, r.listed = nil, all
	}
	for _, i := range all {
		if !i.routed {
			kept = append(kept, i)
			continue
		}
		leads, underVPN := r.leads(cluster), r.underVPN(cluster)
		carries := func(to netip.Addr) bool { return r.of(to).tunnel && r.of(to).index == i.Index }
		useful := func(to netip.Addr) bool {
			if isFar(to) && r.of(to).home { // a tied socket reaches no other interface's address
				return i.has(to)
			}
			return isFar(to) && r.allow(i, to, cluster)
		}
		i.RelayedOnly = underVPN && !slices.ContainsFunc(leads, carries)
		// A plain network that leads to no server may still lead to a party next door.
		if !underVPN && !isTunnel(i) || slices.ContainsFunc(slices.Concat(leads, cluster, r.sought), useful) {
			kept = append(kept, i)
		}
	}
	return kept
}

// tunnelNames begin the names of VPNs' interfaces, besides those that reports know.
var tunnelNames = []string{"tap", "ppp", "gpd", "cscotun", "nordlynx", "feth"}

// namedAsTunnel is all that Apple's systems and Android let us know.
func namedAsTunnel(name string) bool {
	return blame.KindOf(name) == "vpn" || slices.ContainsFunc(tunnelNames, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// askBySource finds the system's route where its table cannot be read: by the address that a socket is given.
func (r *routes) askBySource(to netip.Addr) route {
	from := sourceFor([]netip.Addr{to}, nil)
	if !from.IsValid() {
		return route{}
	}
	found, known := r.bySource[from]
	if !known {
		if found = routeFrom(from); found.index != 0 {
			put(&r.bySource, from, found)
		}
	}
	found.home = from == to
	return found
}

// routeFrom takes an address that no listed interface has for a hidden tunnel's, so that nothing goes around it.
func routeFrom(from netip.Addr) route {
	all, _ := net.Interfaces()
	for _, in := range all {
		if slices.Contains(addresses(in), from.WithZone("")) {
			return route{index: in.Index, from: from, tunnel: isTunnel(Interface{Name: in.Name, Index: in.Index})}
		}
	}
	return route{from: from, tunnel: true}
}

// A routedConn fails its writes once the routes rule it out.
type routedConn struct {
	net.Conn
	by Interface
	to netip.Addr
}

func (c routedConn) Write(b []byte) (int, error) {
	if !c.by.mayReach(c.to) {
		return 0, ErrRuledOut
	}
	return c.Conn.Write(b)
}
