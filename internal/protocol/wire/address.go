package wire

import "net/netip"

// MaxIPs is the most bytes that follow the length in AppendIPs.
const MaxIPs = 4 + 16

// AppendIPs appends a length and an IP address, which may be the zero one. After an IPv4 one may come a relay's IPv6 address.
func AppendIPs(b []byte, ip, addr6 netip.Addr) []byte {
	switch ip = ip.Unmap(); {
	case ip.Is4() && addr6.Is6():
		four, six := ip.As4(), addr6.As16()
		return append(append(append(b, MaxIPs), four[:]...), six[:]...)
	case ip.Is4():
		four := ip.As4()
		return append(append(b, 4), four[:]...)
	case ip.Is6():
		six := ip.As16()
		return append(append(b, 16), six[:]...)
	}
	return append(b, 0)
}

// ParseIPs reads what follows that length.
func ParseIPs(b []byte) (ip, addr6 netip.Addr, ok bool) {
	if len(b) == MaxIPs {
		b, addr6 = b[:4], netip.AddrFrom16([16]byte(b[4:]))
	}
	ip, ok = netip.AddrFromSlice(b)
	return ip.Unmap(), addr6, ok || len(b) == 0
}
