//go:build wasip1

package main

import (
	"net/netip"
	"slices"
	"strings"
)

// A page cannot send to an address. It has a connection to each other page that it can reach, which src/worker/direct.js opens.
// To the router each page is at a port of standIn, which it draws and puts in its invitations. So these paths are tried, proved and chosen as any direct one is.
var standIn = netip.AddrFrom4([4]byte{192, 0, 2, 1}) // for documentation, and so never routed

// The host knows the way to a page as firstDirect plus that port. The relays' numbers are lower.
const firstDirect = 1 << 16

var ownPort uint16

func addressOf(way uint32) netip.AddrPort {
	if way < firstDirect {
		return relays[way]
	}
	return netip.AddrPortFrom(standIn, uint16(way))
}

func wayTo(addr netip.AddrPort) (way uint32, ok bool) {
	if i := slices.Index(relays, addr); i >= 0 {
		return uint32(i), true
	}
	return firstDirect + uint32(addr.Port()), addr.Addr() == standIn
}

// invite takes a party's name, a space, and the invitation.
//
//go:wasmexport invite
func invite(float64) {
	to, invitation, _ := strings.Cut(string(input), " ")
	party.Invite(to, invitation)
}
