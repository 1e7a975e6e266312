package transport

import (
	"context"
	"net"
	"net/netip"
	"os"
	"runtime"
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

// systemStrays reports whether the system would ask a name server by a network that is not allowed.
// It is false if those know no name server, as behind a forwarder on this machine or on a phone whose application has named none, since only the system can ask there.
func (a *Access) systemStrays() (allowed []Interface, _ bool) {
	if only, ok := a.Networks.(AnyOf); ok && len(only) == 0 {
		return nil, false
	}
	allowed, system := a.List(), systemServers()
	switch {
	case system.stub:
		return allowed, slices.ContainsFunc(everyNetwork().List(nil), func(up Interface) bool {
			return !slices.ContainsFunc(allowed, func(i Interface) bool { return i.Name == up.Name || i.Addr == up.Addr })
		})
	case len(system.far) > 0:
	case len(system.local) > 0, len(allowed) > 0 && !slices.ContainsFunc(allowed, Interface.mayKnowServers):
		return nil, false
	default:
		system.far = anywhere
	}
	return allowed, slices.ContainsFunc(system.far, func(server netip.Addr) bool {
		to := []netip.Addr{server}
		from := sourceFor(to, nil)
		return from.IsValid() && !slices.ContainsFunc(allowed, func(i Interface) bool { return sourceFor(to, i.bind) == from })
	})
}

// everyNetwork has those too that a call would pass over as virtual, since any of them may have a name server.
func everyNetwork() (names AnyOf) {
	all, _ := net.Interfaces()
	for _, i := range all {
		names = append(names, i.Name)
	}
	return names
}

// mayKnowServers is for a system that has no file of them. On Windows, package net reads each adapter's.
func (i Interface) mayKnowServers() bool {
	return runtime.GOOS == "windows" || len(i.supplied.nameServers()) > 0
}

var systemdStub = netip.MustParseAddr("127.0.0.53")

// servers are the system's name servers, beyond this machine and on it.
type servers struct {
	far, local []netip.Addr
	// stub is set if systemd asks them, which it does each by its own network, whatever the routes say.
	stub bool
}

func systemServers() servers {
	s := serversIn("/etc/resolv.conf")
	if slices.Contains(s.local, systemdStub) {
		if behind := serversIn("/run/systemd/resolve/resolv.conf"); len(behind.far) > 0 {
			s.far, s.stub = append(s.far, behind.far...), true
		}
	}
	return s
}

func serversIn(path string) (s servers) {
	text, _ := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		words := strings.Fields(line)
		if len(words) < 2 || words[0] != "nameserver" {
			continue
		}
		if server, err := netip.ParseAddr(words[1]); isFar(server) && sourceFor([]netip.Addr{server}, nil) != server {
			s.far = append(s.far, server)
		} else if err == nil {
			s.local = append(s.local, server)
		}
	}
	return s
}

// nameServers returns those that a network must ask in place of the ones that package net offers, if any.
// A stub on this machine would pass a question on by any network.
func (i Interface) nameServers() []netip.AddrPort {
	servers := i.supplied.nameServers()
	if len(servers) > 0 {
		return servers
	}
	if _, strays := i.access.systemStrays(); strays {
		for _, server := range systemServers().far {
			servers = append(servers, netip.AddrPortFrom(server, 53))
		}
	}
	return servers
}
