// Package mirror is a coordinator's UDP side. It tells a party its public address, and
// echoes the soundings by which a party tells a long link from a jammed one.
package mirror

import (
	"encoding/binary"
	"hash/crc32"
	"net/netip"
	"time"

	"github.com/harborline/harborline/internal/ticket"
	"github.com/harborline/harborline/internal/wire"
)

const (
	// trainPacketEvery holds all trains together to about 90 Mbit/s, which is 200 soundings at once,
	// so that nobody can have us flood our own link.
	trainPacketEvery = 100 * time.Microsecond
	// One address gets a hostShare of that, so that it cannot keep the rest from their soundings. Addresses share hostSlots.
	hostShare, hostSlots = 10, 1024
	// Trains may run ahead of either by trainBurst.
	trainBurst = 100 * time.Millisecond
	// A cookie travels in the clear, so whoever has seen one can ask in its owner's name. One socket
	// therefore gets socketBurst packets, which is four of the largest soundings, and then 90 kbit/s.
	socketBurst, socketPacketEvery, socketSlots = 600, 100 * time.Millisecond, 1 << 16
)

// A Mirror keeps no state for a party. It is not safe for concurrent use.
type Mirror struct {
	gate *ticket.Gate
	// spent is when the trains so far will have been paid for, spentBy those to each address, and spentAt those to each socket.
	spent   time.Duration
	spentBy [hostSlots]time.Duration
	spentAt [socketSlots]time.Duration
	buf     []byte
}

// New returns a mirror whose cookies rest on a key.
func New(key ticket.FleetKey) *Mirror {
	return &Mirror{gate: ticket.NewGate("a mirror", key)} // no relay can have that name
}

// Answer passes the replies to a packet to send, which must not keep them, and reports whether it was a request.
// An address gets no more bytes than it sent, unless its cookie shows that it really asked.
func (m *Mirror) Answer(now time.Duration, from netip.AddrPort, packet []byte, send func([]byte)) bool {
	h, request, err := wire.ParseControl(packet)
	if err != nil {
		return false
	}
	write := func(reply wire.Message) []byte {
		m.buf = wire.AppendControl(m.buf[:0], h, reply)
		return m.buf
	}
	cookie := m.gate.Cookie(now, from, false)
	switch q := request.(type) {
	case wire.Knock:
		send(write(wire.KnockReply{Addr: from, Cookie: cookie}))
	case wire.Sound:
		send(write(wire.Echo{Cookie: cookie}))
		if q.Train > 0 && m.gate.Proves(now, q.Cookie, from, false) && m.afford(now, from, q.Train) {
			for i := range q.Train {
				m.buf = wire.InTrain(write(wire.Echo{Cookie: cookie, Place: i + 1}), int(i+1))
				send(m.buf)
			}
		}
	default:
		return false
	}
	return true
}

func (m *Mirror) afford(now time.Duration, to netip.AddrPort, packets uint8) bool {
	host := to.Addr().Unmap().AsSlice()
	own := &m.spentBy[crc32.ChecksumIEEE(host[:min(len(host), 8)])%hostSlots] // one subscriber has a whole IPv6 /64
	socket := &m.spentAt[crc32.ChecksumIEEE(binary.BigEndian.AppendUint16(host, to.Port()))%socketSlots]
	if max(m.spent, *own) >= now+trainBurst || *socket >= now+socketBurst*socketPacketEvery {
		return false
	}
	*socket = max(*socket, now) + time.Duration(packets)*socketPacketEvery
	cost := time.Duration(packets) * trainPacketEvery
	m.spent, *own = max(m.spent, now)+cost, max(*own, now)+hostShare*cost
	return true
}
