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
	// RelayedOnly is set for a network beside a VPN, which the routes keep for some server. Other parties must not learn its addresses.
	RelayedOnly bool
	// routed is set for one that the application has not chosen, and so is used only as the system's routes allow.
	routed bool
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

// AnyOf is a choice of the system's interfaces by name. Empty, it is all of them, as far as the system's routes allow.
type AnyOf []string

// List implements Networks.
func (only AnyOf) List(cluster []netip.Addr) []Interface {
	all, err := net.Interfaces()
	if err != nil { // Android 11 and later refuse the list
		if addr := sourceFor(probes(cluster), nil); addr.IsValid() {
			return []Interface{{Name: "default", Addr: addr}}
		}
	}
	preferred := sourceFor(beyond(cluster), nil)
	var found, loopback []Interface
	for _, in := range all {
		const usable = net.FlagUp | net.FlagRunning
		named := slices.Contains(only, in.Name)
		if in.Flags&usable != usable || len(only) > 0 && !named {
			continue
		}
		i, addrs := Interface{Name: in.Name, Index: in.Index}, addresses(in)
		i.routed = !named && in.Flags&net.FlagLoopback == 0
		switch {
		case slices.Contains(addrs, preferred):
			i.Addr = i.pick(addrs, cluster, preferred)
			found = slices.Insert(found, 0, i)
		case in.Flags&net.FlagLoopback != 0:
			i.Addr = sourceFor(slices.DeleteFunc(slices.Clone(cluster), isFar), nil)
			loopback = append(loopback, i)
		case named || !preferred.IsLoopback() && !isVirtual(in.Name):
			i.Addr = i.pick(addrs, cluster, netip.Addr{})
			found = append(found, i)
		}
	}
	return slices.DeleteFunc(append(found, loopback...), func(i Interface) bool { return !i.Addr.IsValid() })
}

func isLocal(a netip.Addr) bool { return a.IsLoopback() || a.IsUnspecified() }

func isFar(a netip.Addr) bool { return a.IsValid() && !isLocal(a) }

func allLocal(addrs []netip.Addr) bool { return len(addrs) > 0 && !slices.ContainsFunc(addrs, isFar) }

// beyond leaves out the servers on this machine, which say nothing of the way to the others, unless there are no others.
func beyond(cluster []netip.Addr) []netip.Addr {
	if allLocal(cluster) {
		return cluster
	}
	return slices.DeleteFunc(slices.Concat(cluster, anywhere), isLocal)
}

// anywhere stands for a cluster whose names are yet to be looked up (RFC 5737, RFC 3849). Nothing is sent to it.
var anywhere = []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")}

// probes are what to ask the routes about, to find a network's Addr without a list of its addresses.
func probes(cluster []netip.Addr) []netip.Addr { return slices.Concat(byFamily(beyond(cluster))) }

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

// has reports whether an address is the interface's own.
func (i Interface) has(a netip.Addr) bool {
	return a == i.Addr || slices.Contains(addresses(net.Interface{Index: i.Index, Name: i.Name}), a.WithZone(""))
}

// pick chooses one of the interface's addresses: IPv4 if there is one, and within a family the one that the system would
// reach the cluster from. It is a routable one, or else the one that the default route is known to use.
func (i Interface) pick(addrs, cluster []netip.Addr, inUse netip.Addr) netip.Addr {
	family, sixes := byFamily(slices.DeleteFunc(slices.Clone(addrs), func(a netip.Addr) bool { return a != inUse && !a.IsGlobalUnicast() }))
	if len(family) == 0 {
		family = sixes
	}
	switch {
	case len(family) == 0:
		return netip.Addr{}
	case slices.Contains(family, inUse):
		return inUse
	case len(family) > 1:
		alike := slices.DeleteFunc(probes(cluster), func(a netip.Addr) bool { return a.Is4() != family[0].Is4() })
		if chosen := sourceFor(alike, i.bind); slices.Contains(family, chosen) {
			return chosen
		}
	}
	return family[0]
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
