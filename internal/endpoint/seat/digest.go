package seat

import (
	"net/netip"
	"time"

	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// AskDigest asks one of the relays that answer: for the first try the first in the call's order, and then each in turn.
// It returns how long the answer should take, or 0 if there is none to ask. It measures nothing, and changes nothing.
func (s *Seats) AskDigest(now time.Duration, try int, m wire.DigestAsk, send func(wire.Datagram)) (rtt time.Duration) {
	type way struct {
		*Relay
		*Link
	}
	ways := make([]way, 0, watched*wire.LanesPerParty)
	for i, l := range s.lanes {
		for _, y := range s.order {
			k := y.links[i]
			usable := k != nil && k.Answers() && k.hasCookie(now)
			if usable && y.features.Has(feature.Calm) && !s.Dead(l) {
				ways = append(ways, way{y, k})
			}
		}
	}
	if len(ways) == 0 {
		return 0
	}
	w := ways[try%len(ways)]
	m.Cookie = w.cookie
	s.buf = w.bearer.Request(s.buf[:0], wire.Header{From: w.Lane.ID, Counter: uint32(now / CounterStep)}, m)
	send(wire.Datagram{Network: w.Lane.Network, Addr: w.Addr(), Addr6: w.Addr6(), TLS: w.Lane.TLS, Data: s.buf})
	return max(w.least, CounterStep)
}

// ReadDigest returns the slice in a relay's answer, which points into the packet, and reports whether that is authentic.
func (s *Seats) ReadDigest(l *Lane, from netip.AddrPort, packet []byte) (slice []byte, ok bool) {
	y := s.At(from)
	if y == nil || y.Link(l) == nil {
		return nil, false
	}
	_, m, _ := y.Link(l).bearer.Reply(packet)
	d, ok := m.(wire.Digest)
	return d.Slice, ok
}
