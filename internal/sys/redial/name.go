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

// Several returns up to most of a name's addresses in each family, in order, if either has more than one. The name may then stand
// for several servers, and only a try tells which family leads to them. Otherwise it returns the one that the system prefers, if any.
func Several(ctx context.Context, resolver *net.Resolver, hostPort string, most int) (all []netip.AddrPort) {
	found := lookUp(ctx, resolver, hostPort)
	inFamily := map[bool]int{}
	for _, a := range slices.Compact(slices.SortedFunc(slices.Values(found), netip.AddrPort.Compare)) {
		if inFamily[a.Addr().Is4()]++; inFamily[a.Addr().Is4()] <= most {
			all = append(all, a)
		}
	}
	if len(all) == len(inFamily) {
		return found[:min(len(found), 1)]
	}
	return all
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
