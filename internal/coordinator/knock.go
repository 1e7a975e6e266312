package coordinator

import (
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/coordinator/desk"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// That a relay is listed shows only that it can dial out. So while no call shows that parties reach it, each coordinator knocks as a party would.

const (
	// knockEvery is also how long a knock waits for its answer.
	knockEvery = 2 * time.Second
	// mostUnanswered knocks in a row are no chance loss.
	mostUnanswered = 4
	// knocksAtOnce bounds the sockets.
	knocksAtOnce = 128
)

// knocks are safe for concurrent use.
type knocks struct {
	mu      sync.Mutex
	open    int
	byRelay map[string]knocked
}

type knocked struct {
	at         time.Time
	unanswered int
}

// note is given each word of a relay's. It calls knock in the background if that is due, and reports whether the relay is out of reach.
func (k *knocks) note(relay string, wanted bool, knock func() (answered bool)) (unreached bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !wanted {
		delete(k.byRelay, relay)
		return false
	}
	last := k.byRelay[relay]
	if time.Since(last.at) > knockEvery && k.open < knocksAtOnce {
		next := knocked{time.Now(), last.unanswered}
		k.byRelay[relay] = next
		k.open++
		go func() {
			if next.unanswered++; knock() {
				next.unanswered = 0
			}
			k.mu.Lock()
			defer k.mu.Unlock()
			k.byRelay[relay] = next
			k.open--
		}()
	}
	return last.unanswered >= mostUnanswered
}

// mark takes the health from the relays that are out of reach, so that an operator is not shown their seats as free.
func (k *knocks) mark(relays []table.Entry) []table.Entry {
	k.mu.Lock()
	defer k.mu.Unlock()
	for i, e := range relays {
		if k.byRelay[e.ID].unanswered >= mostUnanswered {
			relays[i].Health = 0
		}
	}
	return relays
}

func (s *server) checkReach(e table.Entry, asked bool) (unreached bool) {
	wanted := asked && e.Calls == 0 && !e.Draining
	unreached = s.troubles.knocks.note(e.ID, wanted, func() bool { return s.knock(e.ID, e.Addr) })
	if subject := "the address of " + e.ID; unreached {
		s.troubles.note(subject, fmt.Sprintf("relay %q has no call, and does not answer by UDP at its --advertise address: check that, and the firewalls", e.ID))
	} else {
		s.troubles.mended(subject)
	}
	return unreached
}

// knock reports false only if it could send, and no answer came. A coordinator with no route to that address cannot tell.
func (s *server) knock(relay string, addr netip.AddrPort) bool {
	who := desk.Caller{Call: "knock", Expires: time.Duration(s.lobby.date().Add(time.Hour).UnixNano())}
	w := s.lobby.welcome(who, meet.Hello{Trial: true})
	bearer, err := ticket.NewBearer(w.Ticket, w.Secret, relay, 0)
	if err != nil {
		return true
	}
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return true
	}
	defer conn.Close()
	if _, err := conn.Write(bearer.Request(nil, wire.Header{}, wire.Knock{})); err != nil {
		return true
	}
	conn.SetReadDeadline(time.Now().Add(knockEvery))
	reply := make([]byte, wire.MaxDatagram)
	n, _ := conn.Read(reply)
	_, _, err = bearer.Reply(reply[:n])
	return err == nil
}
