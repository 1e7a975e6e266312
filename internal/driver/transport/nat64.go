package transport

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"
)

// A network with only IPv6 often reaches IPv4 through NAT64, at addresses that have the IPv4 one inside (RFC 6052).

// wellKnown is most networks' prefix. It serves until a network has named its own.
var wellKnown = netip.MustParsePrefix("64:ff9b::/96")

// onlyIPv4 has these two addresses and no other, so what a name server adds to them shows the prefix (RFC 7050).
const onlyIPv4 = "ipv4only.arpa."

var onlyIPv4Addrs = []netip.Addr{netip.AddrFrom4([4]byte{192, 0, 0, 170}), netip.AddrFrom4([4]byte{192, 0, 0, 171})}

// prefixLimit is how long a dial waits for the prefix. The next has it, if it comes later.
const prefixLimit = time.Second

func embed(prefix netip.Prefix, four netip.Addr) netip.Addr {
	const reserved = 8 // this byte is always 0
	six, at := prefix.Addr().As16(), prefix.Bits()/8
	for _, b := range four.As4() {
		if at == reserved {
			at++
		}
		six[at] = b
		at++
	}
	return netip.AddrFrom16(six)
}

// prefixIn reads the answer for onlyIPv4.
func prefixIn(answer []netip.Addr) netip.Prefix {
	for _, a := range answer {
		for _, bits := range []int{96, 64, 56, 48, 40, 32} {
			prefix, _ := a.Prefix(bits)
			if a.Is6() && slices.ContainsFunc(onlyIPv4Addrs, func(four netip.Addr) bool { return embed(prefix, four) == a }) {
				return prefix
			}
		}
	}
	return wellKnown
}

// nat64 returns the prefix to try, if any. A network that has IPv4 too has one only once findNAT64 has had reason to look.
func (i Interface) nat64() (_ netip.Prefix, worthTrying bool) {
	n := &i.access.Names
	n.mu.Lock()
	defer n.mu.Unlock()
	if prefix, ok := n.prefixes[i.Name]; ok {
		return prefix, true
	}
	return wellKnown, i.Addr.Is6()
}

func (i Interface) routesIPv6() bool {
	return i.Addr.Is6() || sourceFor([]netip.Addr{wellKnown.Addr()}, i.bind).IsGlobalUnicast()
}

// findNAT64 reports whether a name server has answered. Where a network cannot ask for itself, as on iOS, the system does.
func (i Interface) findNAT64(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, prefixLimit)
	defer cancel()
	n := &i.access.Names
	var plain atomic.Bool
	ways, ask := i.asker(onlyIPv4)
	answer, err := firstAnswer(ctx, ways, func(ctx context.Context, server int) ([]netip.Addr, error) {
		answer, err := ask(ctx, server)
		if err == nil && !slices.ContainsFunc(answer, netip.Addr.Is6) { // this one has no DNS64, but a slower one may
			plain.Store(true)
			return nil, errNoWay
		}
		return answer, err
	})
	if err != nil && !plain.Load() {
		answer, err = i.access.lookUp(ctx, onlyIPv4)
	}
	dns, ok := err.(*net.DNSError)
	answered := err == nil || ok && dns.IsNotFound
	answered = answered || plain.Load()
	n.mu.Lock()
	defer n.mu.Unlock()
	if answered || !n.prefixes[i.Name].IsValid() {
		put(&n.prefixes, i.Name, prefixIn(answer))
	}
	return answered
}
