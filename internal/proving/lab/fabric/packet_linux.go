package fabric

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"golang.org/x/sys/unix"
)

// Sizes of headers with no options, in bytes.
const (
	ipHeader  = 20
	ip6Header = 40
	udpHeader = 8
)

// A packet is an IP packet on its way.
type packet struct {
	data []byte
	// at is the uptime at which it reached its present step. Counting the next step
	// from here keeps a late loop's error from adding up along the way.
	at time.Duration
	// cross marks traffic that is not the call's own.
	cross bool
}

func isIPv4(data []byte) bool { return len(data) >= ipHeader && data[0]>>4 == 4 }

// isIPv6Unicast leaves out the kernel's talk with its neighbours.
func isIPv6Unicast(data []byte) bool {
	return len(data) >= ip6Header && data[0]>>4 == 6 && data[24] != 0xff
}

func (p *packet) is6() bool { return p.data[0]>>4 == 6 }

func (p *packet) source() netip.Addr      { return p.address(0) }
func (p *packet) destination() netip.Addr { return p.address(1) }

func (p *packet) address(n int) netip.Addr {
	if p.is6() {
		return netip.AddrFrom16([16]byte(p.data[8+16*n:]))
	}
	return netip.AddrFrom4([4]byte(p.data[12+4*n:]))
}

func (p *packet) udp() bool {
	if p.is6() {
		return p.data[6] == unix.IPPROTO_UDP
	}
	return p.data[9] == unix.IPPROTO_UDP
}

// payload returns what a UDP datagram carries, and nothing for any other packet.
func (p *packet) payload() []byte {
	const fragmentOffset = 0x1fff
	start, first := ip6Header+udpHeader, true
	if !p.is6() {
		start, first = int(p.data[0]&0x0f)*4+udpHeader, binary.BigEndian.Uint16(p.data[6:])&fragmentOffset == 0
	}
	if !p.udp() || !first || len(p.data) <= start {
		return nil
	}
	return p.data[start:]
}

// feedback reports whether this is a datagram that feedback_delay holds.
func (p *packet) feedback(webRTC bool) bool {
	data := p.payload()
	if webRTC { // RTCP is told from RTP as in RFC 5761, section 4
		return len(data) > 1 && data[0]>>6 == 2 && data[1] >= 192 && data[1] <= 223
	}
	return len(data) > 0 && wire.Type(data[0]).Late()
}

// withholdNews erases a relay's news, and mends the UDP checksum as in RFC 1624. IPv6 and NAT64 require one.
func (p *packet) withholdNews() {
	data := p.payload()
	if len(data) == 0 || !wire.Type(data[0]).Sealed() {
		return
	}
	field := p.data[len(p.data)-len(data)-2:]
	checksum := binary.BigEndian.Uint16(field)
	rest := ^onesSum(checksum, data)
	if wire.WithholdNews(data); checksum != 0 {
		binary.BigEndian.PutUint16(field, cmp.Or(^onesSum(rest, data), 0xffff))
	}
}

// onesSum adds data's 16-bit words to start, in ones' complement.
func onesSum(start uint16, data []byte) uint16 {
	sum := uint32(start)
	for i, b := range data {
		sum += uint32(b) << (8 - i%2*8)
	}
	return uint16(sum % 0xffff)
}

// tag identifies a sealed packet on both sides of a relay, by the end of its authentication tag.
func (p *packet) tag() uint64 { return binary.BigEndian.Uint64(p.data[len(p.data)-8:]) }
