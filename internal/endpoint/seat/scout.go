package seat

import (
	"net/netip"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A Join needs a cookie, which takes a round trip to the relay. A cookie proves only an address, so a
// party fetches one with a trial ticket while its place is being committed.

// A scout is that one Ping, from a lane to a relay. If it is lost, the link asks for itself as it would have.
type scout struct {
	relay  table.Entry
	lane   *Lane
	bearer ticket.Bearer
	// sent and answered are 0 until then.
	sent, answered time.Duration
	cookie         wire.Cookie
}

// takeTrial takes the Welcome that has the trial ticket.
func (s *Seats) takeTrial(w meet.Welcome) {
	papers, err := ticket.NewPapers(w.Ticket, w.Secret, s.config.Run)
	if err != nil || s.admitted || s.scouts != nil {
		return
	}
	for _, e := range w.Relays[:min(len(w.Relays), meet.Scouted)] {
		for _, l := range s.lanes {
			if l != nil {
				s.scouts = append(s.scouts, &scout{relay: e, lane: l, bearer: papers.Bearer(e.ID)})
			}
		}
	}
}

func (s *Seats) sendScouts(send func(wire.Datagram)) {
	for _, c := range s.scouts {
		if c.sent == 0 {
			c.sent, s.buf = s.Now, c.bearer.Request(s.buf[:0], wire.Header{From: c.lane.ID, Counter: uint32(s.Now / CounterStep)}, wire.Ping{})
			send(wire.Datagram{Network: c.lane.Network, Addr: c.relay.Addr, Addr6: c.relay.Addr6, TLS: c.lane.TLS, Data: s.buf})
		} else if s.Now > c.sent+ProbeLost {
			s.scouts = nil
		}
	}
}

// scouted reports whether a packet is the answer to a scout.
func (s *Seats) scouted(now time.Duration, l *Lane, from netip.AddrPort, packet []byte) bool {
	for _, c := range s.scouts {
		if c.lane != l || c.relay.Addr != from || c.answered != 0 {
			continue
		}
		_, m, _ := c.bearer.Reply(packet)
		if pong, ok := m.(wire.Pong); ok {
			s.touch(now)
			c.cookie, c.answered = pong.Cookie, now
			if y := s.Named(c.relay.ID); y != nil && y.Link(l) != nil {
				s.giveCookie(y, y.Link(l))
			}
			return true
		}
	}
	return false
}

// giveCookie gives a link that has none what its scout has brought. That counts as an answer to the search that begins with the grant.
func (s *Seats) giveCookie(y *Relay, k *Link) {
	for _, c := range s.scouts {
		if ours := c.lane == k.Lane && c.relay.ID == y.ID(); ours && c.answered != 0 && k.cookieAt == 0 {
			k.cookie, k.cookieAt, k.Heard, k.proved = c.cookie, c.answered, c.answered, s.Now
			s.Due = 0
			k.rtt, k.least = c.answered-c.sent, max(c.answered-c.sent, CounterStep)
		}
	}
}
