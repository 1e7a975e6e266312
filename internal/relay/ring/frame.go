// Package ring moves UDP datagrams through memory that it shares with Linux, so that none crosses the kernel's IP and UDP layers: in by eBPF ring buffers, and out by AF_XDP.
//
// Package kernel's program chooses which come this way, and learns the next hops. AF_XDP needs CAP_NET_RAW.
package ring

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"net/netip"
)

// The sizes of the headers.
const ethernetSize, ipv4Size, ipv6Size, udpSize = 14, 20, 40, 8

const (
	typeIPv4, typeIPv6 = 0x0800, 0x86dd
	protocolUDP, ttl   = 17, 64
	dontFragment       = 0x4000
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
	bytes [ethernetSize + ipv6Size + udpSize]byte
	size  uint16
	// addresses is their part of both checksums.
	addresses uint16
}

// Headers prepares them. The hop's addresses must be of one family.
func (h Hop) Headers() Headers {
	var p Headers
	b := append(p.bytes[:0], h.Ethernet[:]...)
	if h.To.Addr().Is4() {
		b = append(be.AppendUint16(b, typeIPv4), 0x45, 0, 0, 0, 0, 0, dontFragment>>8, 0, ttl, protocolUDP, 0, 0)
	} else {
		b = append(be.AppendUint16(b, typeIPv6), 0x60, 0, 0, 0, 0, 0, protocolUDP, ttl)
	}
	start := len(b)
	b, _ = h.From.Addr().AppendBinary(b)
	b, _ = h.To.Addr().AppendBinary(b)
	p.size, p.addresses = uint16(len(b)+udpSize), sum(b[start:])
	be.AppendUint16(be.AppendUint16(b, h.From.Port()), h.To.Port())
	return p
}

// put writes them at the start of a frame that ends with its datagram. It leaves the UDP checksum for finish, as Linux does for a card.
func (p *Headers) put(frame []byte) {
	copy(frame, p.bytes[:p.size])
	ip, udp := frame[ethernetSize:], frame[p.size-udpSize:]
	be.PutUint16(udp[4:], uint16(len(udp)))
	be.PutUint16(udp[6:], fold(uint64(p.addresses)+protocolUDP+uint64(len(udp))))
	if len(ip)-len(udp) == ipv6Size {
		be.PutUint16(ip[4:], uint16(len(udp)))
		return
	}
	be.PutUint16(ip[2:], uint16(len(ip)))
	be.PutUint16(ip[10:], ^fold(uint64(p.addresses)+0x4500+dontFragment+ttl<<8+protocolUDP+uint64(len(ip))))
}

func finish(udp []byte) {
	be.PutUint16(udp[6:], cmp.Or(^sum(udp), 0xffff)) // 0 would mean that there is none
}

// sum is the ones' complement sum (RFC 1071).
func sum(b []byte) uint16 {
	le := binary.LittleEndian // the order of bytes only swaps those of the result
	total, b := sumWide(b)
	for ; len(b) >= 4; b = b[4:] {
		total += uint64(le.Uint32(b))
	}
	for i, c := range b {
		total += uint64(c) << (i % 2 * 8)
	}
	return bits.ReverseBytes16(fold(total))
}

func fold(total uint64) uint16 {
	total = total>>32 + total&0xffffffff
	for range 3 {
		total = total>>16 + total&0xffff
	}
	return uint16(total)
}

// sumPlain adds up 32-bit words, 32 bytes at a time, and returns what is left.
func sumPlain(b []byte) (total uint64, rest []byte) {
	le, carry := binary.LittleEndian, uint64(0)
	for ; len(b) >= 32; b = b[32:] {
		total, carry = bits.Add64(total, le.Uint64(b), 0)
		total, carry = bits.Add64(total, le.Uint64(b[8:]), carry)
		total, carry = bits.Add64(total, le.Uint64(b[16:]), carry)
		total, carry = bits.Add64(total, le.Uint64(b[24:]), carry)
		total, _ = bits.Add64(total, 0, carry)
	}
	return total>>32 + total&0xffffffff, b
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
