package coordinator

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// That a relay is listed shows only that it can dial out. So each coordinator knocks as a party would. That times the relay, and while no call shows it, tells whether parties reach it.
// Its calls may all come by one way, so the other ways are tried whatever it has.

const (
	// knockEvery is also how long a knock waits for its answer.
	knockEvery = table.TimeEvery
	// sideRest follows an answer by a way that few parties take.
	sideRest = 30 * time.Second
	// mostUnanswered knocks in a row are no chance loss.
	mostUnanswered = 4
	// knocksAtOnce bounds the sockets.
	knocksAtOnce = 128
)

// knocks are safe for concurrent use.
type knocks struct {
	mu   sync.Mutex
	open int
	last map[entrance]knocked
}

// An entrance is a relay's address for UDP, which has no way, or one of its others.
type entrance struct{ relay, way string }

type knocked struct {
	at         time.Time
	unanswered int
}

// note is given each word of a relay's. It calls knock in the background if that is due, and reports whether the relay is out of reach.
func (k *knocks) note(at entrance, wanted bool, knock func() (answered bool)) (unreached bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !wanted {
		delete(k.last, at)
		return false
	}
	last := k.last[at]
	rest := knockEvery
	if at.way != "" && last.unanswered == 0 {
		rest = sideRest
	}
	if time.Since(last.at) > rest && k.open < knocksAtOnce {
		next := knocked{time.Now(), last.unanswered}
		k.last[at] = next
		k.open++
		go func() {
			if next.unanswered++; knock() {
				next.unanswered = 0
			}
			k.mu.Lock()
			defer k.mu.Unlock()
			k.last[at] = next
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
		if e.Calls == 0 && k.last[entrance{relay: e.ID}].unanswered >= mostUnanswered {
			relays[i].Health = 0
		}
	}
	return relays
}

func (s *server) checkReach(e table.Entry, asked bool) (unreached bool) {
	unreached = s.troubles.knocks.note(entrance{relay: e.ID}, asked && !e.Draining, func() bool {
		trip, reached := s.knock(e.ID, e.Addr)
		if trip != 0 {
			s.relayTable.Timed(s.cell.Now(), e.ID, trip)
		}
		return reached || e.Calls > 0
	}) && e.Calls == 0
	if subject := "the address of " + e.ID; unreached {
		s.troubles.note(subject, fmt.Sprintf("relay %q has no call, and does not answer by UDP at its --advertise address: check that, its date, and the firewalls", e.ID))
	} else {
		s.troubles.mended(subject)
	}
	s.checkOtherWays(e, asked && !e.Draining)
	return unreached
}

// checkOtherWays finds troubles that shun no relay, since most parties still reach it.
func (s *server) checkOtherWays(e table.Entry, wanted bool) {
	check := func(way string, addr netip.AddrPort, knock func(netip.AddrPort) bool) {
		at, subject := entrance{e.ID, way}, e.ID+" by "+way
		if s.troubles.knocks.note(at, wanted && addr.IsValid(), func() bool { return knock(addr) }) {
			s.troubles.note(subject, fmt.Sprintf("relay %q does not answer by %s at %v, so parties that need that way cannot use it: check its address, and the firewalls", e.ID, way, addr))
		} else {
			s.troubles.mended(subject)
		}
	}
	check("TCP", e.Addr, connects)
	check("IPv6", netip.AddrPortFrom(e.Addr6, e.Addr.Port()), func(addr netip.AddrPort) bool {
		_, reached := s.knock(e.ID, addr)
		return reached
	})
	if e.Web != nil {
		check("its port for browsers", netip.AddrPortFrom(e.Addr.Addr(), e.Web.Port), connects)
	}
}

// connects reports false only if it could try, and failed. To dial by UDP sends nothing, and shows whether there is a route.
func connects(addr netip.AddrPort) bool {
	routed, err := net.Dial("udp", addr.String())
	if err != nil {
		return true
	}
	routed.Close()
	conn, err := net.DialTimeout("tcp", addr.String(), knockEvery)
	if err == nil {
		conn.Close()
	}
	return !shutOut(err)
}

// shutOut reports whether a dial failed other than by this machine's want of a socket or a port. A firewall's refusal has many forms.
func shutOut(err error) bool {
	call, _ := errors.AsType[*os.SyscallError](err)
	local := call != nil && call.Syscall != "connect" || errors.Is(err, syscall.EADDRNOTAVAIL)
	return err != nil && !local
}

// knock returns the round trip, or 0. It reports false only if it could send, and no answer came. A coordinator with no route to that address cannot tell.
func (s *server) knock(relay string, addr netip.AddrPort) (trip time.Duration, reached bool) {
	w := s.cell.Trial("knock", time.Hour)
	bearer, err := ticket.NewBearer(w.Ticket, w.Secret, relay, 0)
	if err != nil {
		return 0, true
	}
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return 0, true
	}
	defer conn.Close()
	began := time.Now()
	if _, err := conn.Write(bearer.Request(nil, wire.Header{}, wire.Knock{})); err != nil {
		return 0, true
	}
	conn.SetReadDeadline(time.Now().Add(knockEvery))
	reply := make([]byte, wire.MaxDatagram)
	n, _ := conn.Read(reply)
	if _, _, err = bearer.Reply(reply[:n]); err != nil {
		return 0, false
	}
	return time.Since(began), true
}
