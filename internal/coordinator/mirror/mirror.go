// Package mirror is a coordinator's UDP side. It tells a party its public address, and
// echoes the soundings by which a party tells a long link from a jammed one.
package mirror

import (
	"net/netip"
	"time"

	"github.com/harborline/harborline/internal/ticket"
	"github.com/harborline/harborline/internal/wire"
)

const (
	// trainPacketEvery holds all trains together to about 90 Mbit/s, which is 200 soundings at once,
	// so that a party cannot have us flood our own link. They may run ahead of that by trainBurst.
	trainPacketEvery = 100 * time.Microsecond
	trainBurst       = 100 * time.Millisecond
)

// A Mirror keeps nothing about any party. It is not safe for concurrent use.
type Mirror struct {
	gate *ticket.Gate
	// spent is when the trains so far will have been paid for.
	spent time.Duration
	buf   []byte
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
		if m.spent < now+trainBurst && q.Train > 0 && m.gate.Proves(now, q.Cookie, from, false) {
			m.spent = max(m.spent, now) + time.Duration(q.Train)*trainPacketEvery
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
