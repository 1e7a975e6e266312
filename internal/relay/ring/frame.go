// Package ring moves UDP datagrams through Linux's packet sockets, so that none crosses the kernel's IP and UDP layers.
// Package kernel's program chooses which come this way, and learns the next hops. It needs CAP_NET_RAW.
package ring

import (
	"encoding/binary"
	"net/netip"
)

// The sizes of the headers. The first is struct virtio_net_hdr, which asks the network card, or else the kernel, to finish the UDP checksum.
const offloadSize, ethernetSize, ipv4Size, ipv6Size, udpSize = 10, 14, 20, 40, 8

const (
	typeIPv4, typeIPv6 = 0x0800, 0x86dd
	protocolUDP, ttl   = 17, 64
	dontFragment       = 0x4000
	needsChecksum      = 1
)

var be = binary.BigEndian

// A Hop is how the host sends to one address.
type Hop struct {
	From, To netip.AddrPort
	Device   uint32
	// Ethernet is the next hop's hardware address, and then our own.
	Ethernet [12]byte
}

// Headers are all that goes before a datagram by one hop, but for lengths and checksums.
type Headers struct {
	bytes [offloadSize + ethernetSize + ipv6Size + udpSize]byte
	size  uint16
	// addresses is their part of both checksums.
	addresses uint16
	device    uint32
}

// Headers prepares them. The hop's addresses must be of one family.
func (h Hop) Headers() Headers {
	p := Headers{device: h.Device}
	b := append(p.bytes[:offloadSize], h.Ethernet[:]...)
	if h.To.Addr().Is4() {
		b = append(be.AppendUint16(b, typeIPv4), 0x45, 0, 0, 0, 0, 0, dontFragment>>8, 0, ttl, protocolUDP, 0, 0)
	} else {
		b = append(be.AppendUint16(b, typeIPv6), 0x60, 0, 0, 0, 0, 0, protocolUDP, ttl)
	}
	start := len(b)
	b, _ = h.From.Addr().AppendBinary(b)
	b, _ = h.To.Addr().AppendBinary(b)
	var sum uint32
	for i := start; i < len(b); i += 2 {
		sum += uint32(be.Uint16(b[i:]))
	}
	const checksumAt = 6
	b[0] = needsChecksum
	binary.NativeEndian.PutUint16(b[6:], uint16(len(b)-offloadSize))
	binary.NativeEndian.PutUint16(b[8:], checksumAt)
	p.size, p.addresses = uint16(len(b)+udpSize), fold(sum)
	be.AppendUint16(be.AppendUint16(b, h.From.Port()), h.To.Port())
	return p
}

// Size is the room that they take.
func (p *Headers) Size() int { return int(p.size) }

// Put writes them at the start of a frame that ends with its datagram.
func (p *Headers) Put(frame []byte) {
	copy(frame, p.bytes[:p.size])
	ip, udp := frame[offloadSize+ethernetSize:], frame[p.size-udpSize:]
	be.PutUint16(udp[4:], uint16(len(udp)))
	be.PutUint16(udp[6:], fold(uint32(p.addresses)+protocolUDP+uint32(len(udp))))
	if len(ip)-len(udp) == ipv6Size {
		be.PutUint16(ip[4:], uint16(len(udp)))
		return
	}
	be.PutUint16(ip[2:], uint16(len(ip)))
	be.PutUint16(ip[10:], ^fold(uint32(p.addresses)+0x4500+dontFragment+ttl<<8+protocolUDP+uint32(len(ip))))
}

func fold(sum uint32) uint16 {
	sum = sum>>16 + sum&0xffff
	return uint16(sum + sum>>16)
}

// parse reads an IP packet that the program has found to be plain UDP. It checks no checksum, as envelopes and sealed packets have tags.
func parse(ip []byte) (from netip.AddrPort, port uint16, datagram []byte) {
	var source netip.Addr
	var udp []byte
	switch {
	case len(ip) >= ipv4Size+udpSize && ip[0]>>4 == 4:
		source, udp = netip.AddrFrom4([4]byte(ip[12:])), ip[ipv4Size:]
	case len(ip) >= ipv6Size+udpSize:
		source, udp = netip.AddrFrom16([16]byte(ip[8:])), ip[ipv6Size:]
	default:
		return from, 0, nil
	}
	return netip.AddrPortFrom(source, be.Uint16(udp)), be.Uint16(udp[2:]), udp[udpSize:]
}
