package redial

import (
	"context"
	"net"
	"net/netip"
	"slices"
)

// Addresses returns what a host:port's name means now, in the family that the system prefers, and in order.
// It returns none for an address, or if no name server answers.
func Addresses(ctx context.Context, resolver *net.Resolver, hostPort string) (all []netip.AddrPort) {
	found := lookUp(ctx, resolver, hostPort)
	for _, a := range found {
		if a.Addr().Is4() == found[0].Addr().Is4() {
			all = append(all, a)
		}
	}
	slices.SortFunc(all, netip.AddrPort.Compare)
	return slices.Compact(all)
}

// Moved reports whether a name has addresses, and a connection's far end is none of them.
func Moved(ctx context.Context, resolver *net.Resolver, hostPort, farEnd string) bool {
	found := lookUp(ctx, resolver, hostPort)
	return len(found) > 0 && !slices.ContainsFunc(found, func(a netip.AddrPort) bool { return a.String() == farEnd })
}

func lookUp(ctx context.Context, resolver *net.Resolver, hostPort string) (all []netip.AddrPort) {
	host, service, _ := net.SplitHostPort(hostPort)
	port, err := net.LookupPort("tcp", service)
	if _, notAddress := netip.ParseAddr(host); notAddress == nil || err != nil {
		return nil
	}
	found, _ := resolver.LookupNetIP(ctx, "ip", host)
	for _, a := range found {
		all = append(all, netip.AddrPortFrom(a.Unmap(), uint16(port)))
	}
	return all
}
