package transport

import (
	"context"
	"errors"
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
	Addr  netip.Addr
	// supplied is set for one of a Supply.
	supplied *supplied
}

// smallSegment is TCP's own default, which every path must carry. A queue that others keep full
// can have room for a packet that small when it never has any for a large one: see journal/jammed-reports.md.
const smallSegment = 536

// Dial opens a TCP connection to a coordinator that leaves by this interface. Both ends keep to small segments.
func (i Interface) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	return i.dial(ctx, network, addr, func(network, addr string, c syscall.RawConn) error {
		return errors.Join(i.bind(network, addr, c), c.Control(limitSegments))
	})
}

// DialUDP opens a socket that speaks only to one coordinator, by this interface.
func (i Interface) DialUDP(ctx context.Context, addr string) (net.Conn, error) {
	d := net.Dialer{LocalAddr: net.UDPAddrFromAddrPort(netip.AddrPortFrom(i.Addr, 0)), Control: i.bind}
	return d.DialContext(ctx, "udp", addr)
}

func (i Interface) dial(ctx context.Context, network, addr string, control func(string, string, syscall.RawConn) error) (net.Conn, error) {
	d := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(i.Addr, 0)), Control: control}
	return d.DialContext(ctx, network, addr)
}

// bind ties a socket to the interface. Its address alone would not: most systems
// route by destination. Where that is refused, the address still has to do.
func (i Interface) bind(_, _ string, c syscall.RawConn) error {
	if i.supplied != nil {
		return i.supplied.bind(c)
	}
	if i.Index == 0 {
		return nil
	}
	return c.Control(func(fd uintptr) { bindToDevice(fd, i) })
}

// Interfaces lists those that might lead to a cluster, the system's own choice
// first. Only, unless it is empty, names the ones that may be used.
func Interfaces(cluster []netip.AddrPort, only []string) []Interface {
	preferred := sourceFor(cluster, nil)
	all, err := net.Interfaces()
	if err != nil && preferred.IsValid() { // Android 11 and later refuse the list
		return []Interface{{Name: "default", Addr: preferred}}
	}
	var found []Interface
	for _, in := range all {
		const usable = net.FlagUp | net.FlagRunning
		if in.Flags&usable != usable || len(only) > 0 && !slices.Contains(only, in.Name) {
			continue
		}
		addrs := addresses(in)
		if slices.Contains(addrs, preferred) {
			found = slices.Insert(found, 0, Interface{Name: in.Name, Index: in.Index, Addr: preferred})
		} else if addr, ok := pick(addrs, preferred); ok && !preferred.IsLoopback() && (len(only) > 0 || !isVirtual(in.Name)) {
			found = append(found, Interface{Name: in.Name, Index: in.Index, Addr: addr})
		}
	}
	return found
}

// sourceFor asks the routing table which address it would use. No packet is sent.
func sourceFor(cluster []netip.AddrPort, bind func(string, string, syscall.RawConn) error) netip.Addr {
	for _, to := range cluster {
		if c, err := (&net.Dialer{Control: bind}).Dial("udp", to.String()); err == nil {
			defer c.Close()
			return c.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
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

// pick chooses a routable address, in the family of like if there is one, and by default IPv4.
func pick(addrs []netip.Addr, like netip.Addr) (best netip.Addr, ok bool) {
	for _, a := range addrs {
		if a.IsGlobalUnicast() && (!ok || best.Is6() != like.Is6() && a.Is6() == like.Is6()) {
			best, ok = a, true
		}
	}
	return best, ok
}

func isVirtual(name string) bool {
	return slices.ContainsFunc(virtual, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// Watch calls rescan whenever the interfaces may have changed, until ctx ends.
func Watch(ctx context.Context, rescan func()) {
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
