package transport

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"time"
)

// rescanEvery is for changes that the system does not announce.
const rescanEvery = 250 * time.Millisecond

// virtual are the name prefixes of interfaces that lead only to this machine's
// guests or neighbours, and would waste a party's few lanes.
var virtual = []string{"docker", "br-", "veth", "virbr", "vmnet", "vboxnet", "cni", "awdl", "llw", "vEthernet"}

// An Interface is a network that is up, and this machine's address on it.
type Interface struct {
	Name string
	// Index is 0 where the system would not list its interfaces.
	Index int
	// Addr is IPv4 if the network has any.
	Addr netip.Addr
	// supplied is set for one of a Supply.
	supplied *supplied
	access   *Access
}

// bind ties a socket to the interface. Its address alone would not: most systems
// route by destination. Where that is refused, the address still has to do.
func (i Interface) bind(network, _ string, c syscall.RawConn) error {
	if i.supplied != nil {
		return i.supplied.bind(c)
	}
	if i.Index == 0 {
		return nil
	}
	return c.Control(func(fd uintptr) { bindToDevice(fd, strings.HasSuffix(network, "6"), i) })
}

// AnyOf is a choice of the system's interfaces by name. Empty, it is all of them.
type AnyOf []string

// List implements Networks.
func (only AnyOf) List(cluster []netip.Addr) []Interface {
	all, err := net.Interfaces()
	if err != nil { // Android 11 and later refuse the list
		if addr := sourceFor(probes(cluster), nil); addr.IsValid() {
			return []Interface{{Name: "default", Addr: addr}}
		}
	}
	preferred := sourceFor(slices.Concat(cluster, anywhere), nil)
	var found []Interface
	for _, in := range all {
		const usable = net.FlagUp | net.FlagRunning
		if in.Flags&usable != usable || len(only) > 0 && !slices.Contains(only, in.Name) {
			continue
		}
		addrs := addresses(in)
		addr, ok := pick(addrs, preferred)
		if slices.Contains(addrs, preferred) {
			found = slices.Insert(found, 0, Interface{Name: in.Name, Index: in.Index, Addr: addr})
		} else if ok && !preferred.IsLoopback() && (len(only) > 0 || !isVirtual(in.Name)) {
			found = append(found, Interface{Name: in.Name, Index: in.Index, Addr: addr})
		}
	}
	return found
}

// anywhere stands for a cluster whose names are yet to be looked up (RFC 5737, RFC 3849). Nothing is sent to it.
var anywhere = []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")}

// probes are what to ask the routes about, to find a network's Addr without a list of its addresses.
func probes(cluster []netip.Addr) []netip.Addr {
	if !slices.ContainsFunc(cluster, netip.Addr.IsLoopback) {
		cluster = slices.Concat(cluster, anywhere)
	}
	return slices.Concat(byFamily(cluster))
}

// sourceFor asks the routing table which address it would use. No packet is sent.
func sourceFor(cluster []netip.Addr, bind control) netip.Addr {
	const discard = 9
	for _, to := range cluster {
		c, err := (&net.Dialer{Control: bind}).Dial("udp", netip.AddrPortFrom(to, discard).String())
		if err != nil {
			continue
		}
		addr := c.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
		c.Close()
		if !addr.IsUnspecified() { // as it is for a socket that is tied to an interface with no address in that family
			return addr
		}
	}
	return netip.Addr{}
}

func addresses(in net.Interface) (list []netip.Addr) {
	addrs, _ := in.Addrs() // an interface that has just gone has none
	for _, a := range addrs {
		if p, err := netip.ParsePrefix(a.String()); err == nil {
			list = append(list, p.Addr().Unmap())
		}
	}
	return list
}

// pick chooses a routable address: IPv4 if there is one, and within a family the system's own choice.
func pick(addrs []netip.Addr, preferred netip.Addr) (netip.Addr, bool) {
	routable := slices.DeleteFunc(slices.Clone(addrs), func(a netip.Addr) bool { return !a.IsGlobalUnicast() })
	if slices.Contains(addrs, preferred) {
		routable = slices.Insert(routable, 0, preferred)
	}
	if len(routable) == 0 {
		return netip.Addr{}, false
	}
	return alternate(routable)[0], true
}

func isVirtual(name string) bool {
	return slices.ContainsFunc(virtual, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// Watch implements Networks.
func (AnyOf) Watch(ctx context.Context, rescan func()) {
	announced := announcements(ctx)
	tick := time.NewTicker(rescanEvery)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-announced:
		case <-tick.C:
		}
		rescan()
	}
}
