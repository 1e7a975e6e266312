package server

import "net/netip"

// sharedSpace is RFC 6598's, which browsers count as private.
var sharedSpace = netip.MustParsePrefix("100.64.0.0/10")

// browsersSendTo reports whether WebRTC will send UDP to an address. Of the ports under 1024 it allows only 80 and 443, and those only on the internet.
func browsersSendTo(ip netip.Addr, port uint16) bool {
	if port >= 1024 {
		return true
	}
	public := ip.IsGlobalUnicast() && !ip.IsPrivate() && !sharedSpace.Contains(ip)
	return public && (port == 80 || port == 443)
}
