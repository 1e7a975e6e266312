package transport

import (
	"context"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
)

// lookUp returns what the system says of a name. If the system would ask by a network that is ruled out, the others ask in its place.
func (a *Access) lookUp(ctx context.Context, host string) ([]netip.Addr, error) {
	if literal, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{literal.Unmap()}, nil
	}
	return a.Names.ask(ctx, question{host: host}, func(ctx context.Context, network, host string) ([]netip.Addr, error) {
		allowed, strays := a.systemStrays()
		if !strays {
			return net.DefaultResolver.LookupNetIP(ctx, network, host)
		} else if len(allowed) == 0 {
			return nil, errNoNetwork
		}
		return firstAnswer(ctx, len(allowed), func(ctx context.Context, n int) ([]netip.Addr, error) { return allowed[n].lookUp(ctx, host) })
	})
}

// systemStrays reports whether the route to one of the system's name servers leaves by none of the allowed networks.
// It is false if those know no name server, as on a phone whose application has named none, since only the system can ask there.
func (a *Access) systemStrays() (allowed []Interface, _ bool) {
	if only, ok := a.Networks.(AnyOf); ok && len(only) == 0 {
		return nil, false
	}
	allowed, servers := a.List(), systemServers()
	if len(servers) == 0 {
		if len(allowed) > 0 && !slices.ContainsFunc(allowed, Interface.mayKnowServers) {
			return nil, false
		}
		servers = anywhere
	}
	return allowed, slices.ContainsFunc(servers, func(server netip.Addr) bool {
		to := []netip.Addr{server}
		from := sourceFor(to, nil)
		return from.IsValid() && !slices.ContainsFunc(allowed, func(i Interface) bool { return sourceFor(to, i.bind) == from })
	})
}

func (i Interface) mayKnowServers() bool {
	return i.supplied == nil || len(i.supplied.nameServers()) > 0
}

// systemServers returns the name servers beyond this machine, where a file has them. The second has those behind systemd's stub.
func systemServers() (servers []netip.Addr) {
	for _, path := range []string{"/etc/resolv.conf", "/run/systemd/resolve/resolv.conf"} {
		text, _ := os.ReadFile(path)
		for line := range strings.Lines(string(text)) {
			if words := strings.Fields(line); len(words) > 1 && words[0] == "nameserver" {
				if server, _ := netip.ParseAddr(words[1]); isFar(server) {
					servers = append(servers, server)
				}
			}
		}
		if len(servers) > 0 {
			break
		}
	}
	return servers
}

// nameServers returns those that a network must ask in place of the ones that package net offers, if any.
// A stub on this machine would pass a question on by any network.
func (i Interface) nameServers() []netip.AddrPort {
	servers := i.supplied.nameServers()
	if len(servers) > 0 {
		return servers
	}
	if _, strays := i.access.systemStrays(); strays {
		for _, server := range systemServers() {
			servers = append(servers, netip.AddrPortFrom(server, 53))
		}
	}
	return servers
}
