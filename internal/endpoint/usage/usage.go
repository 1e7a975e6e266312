// Package usage counts the bytes that a party's packets take of its data plan, and says what its limits leave for the senders to spend.
package usage

import "github.com/harborline/harborline/internal/protocol/wire"

// Bytes count what was sent and received, with all headers.
type Bytes struct{ SentBytes, ReceivedBytes int64 }

func (b Bytes) plus(c Bytes) Bytes {
	return Bytes{b.SentBytes + c.SentBytes, b.ReceivedBytes + c.ReceivedBytes}
}

func (b Bytes) both() int64 { return b.SentBytes + b.ReceivedBytes }

const (
	// plain is IPv4 and UDP, ipv6 what its header has beyond that, and tls what TCP, TLS and a length have.
	plain, ipv6, tls = 28, 20, 48
	// bareSegment is IPv4 and TCP with timestamps.
	bareSegment = 52
)

// Size is what a datagram takes here, but for TCP's acknowledgements and resends.
func Size(d wire.Datagram) int {
	size := len(d.Data) + wire.IPOverhead
	if d.Addr.Addr().Unmap().Is6() {
		size += ipv6
	}
	if d.TLS {
		size += tls
	}
	return size
}

// PlainSize is what a sender charges to a receiver's limit. Only the receiver knows what its own network adds.
func PlainSize(d wire.Datagram) int { return len(d.Data) + plain }

// SegmentSize is what a TCP segment takes besides its data.
func SegmentSize(isIPv6 bool) int64 {
	if isIPv6 {
		return bareSegment + ipv6
	}
	return bareSegment
}

// A Meter counts for one party. The zero value is ready. It is not safe for concurrent use.
type Meter struct {
	counts
	// system is the system's own count of tcp. Until it gives one, each datagram is taken to be sent once, and acknowledged once.
	system Bytes
	// seesResends says that the system has counted one.
	seesResends bool
	reserve
}

type counts struct {
	// udp and tls count datagrams by their Size, and tcp all that the latter's connections carried.
	udp, tls, tcp Bytes
	// charged is the part of what was received that its senders counted.
	charged int64
}

// Sent counts a datagram that leaves.
func (m *Meter) Sent(d wire.Datagram) {
	m.count(d, Bytes{SentBytes: int64(Size(d))}, Bytes{ReceivedBytes: bareSegment})
}

// Received counts a datagram that arrived.
func (m *Meter) Received(d wire.Datagram) {
	m.count(d, Bytes{ReceivedBytes: int64(Size(d))}, Bytes{SentBytes: bareSegment})
	if len(d.Data) > 0 && wire.Type(d.Data[0]).Sealed() {
		m.charged += int64(PlainSize(d))
	}
}

func (m *Meter) count(d wire.Datagram, size, ack Bytes) {
	if !d.TLS {
		m.udp = m.udp.plus(size)
	} else if m.tls = m.tls.plus(size); m.estimates() {
		m.tcp = m.tcp.plus(size).plus(ack)
	}
}

func (m *Meter) estimates() bool { return m.system == Bytes{} }

// Estimated reports that some of the Total went by TCP, of which the system gives no full count.
func (m *Meter) Estimated() bool { return m.tls != Bytes{} && m.estimates() }

// TCP is what a system says that connections carried. One that cannot count all that was sent and received may give the ResentBytes instead.
// A browser also sends CheckBytes of its own, beside a party's datagrams.
// It chooses IPv6 for itself too: SentByIPv6 and ReceivedByIPv6 count the packets that went so, though their datagrams name IPv4.
type TCP struct{ SentBytes, ReceivedBytes, ResentBytes, CheckBytes, SentByIPv6, ReceivedByIPv6 int64 }

// CountTCP adds what the system says that the connections have carried since the last call.
func (m *Meter) CountTCP(more TCP) {
	m.tcp = m.tcp.plus(Bytes{more.ResentBytes + more.CheckBytes + ipv6*more.SentByIPv6, ipv6 * more.ReceivedByIPv6})
	m.seesResends = m.seesResends || more.ResentBytes > 0
	m.system = m.system.plus(Bytes{more.SentBytes, more.ReceivedBytes})
	m.tcp = Bytes{max(m.tcp.SentBytes, m.system.SentBytes), max(m.tcp.ReceivedBytes, m.system.ReceivedBytes)}
}

// Total returns the bytes so far.
func (c *counts) Total() Bytes { return c.udp.plus(c.tcp) }
