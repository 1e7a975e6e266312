// Package transport carries a party's traffic: datagrams by a UDP socket in each address family on each of the
// machine's interfaces, TLS connections for where UDP is blocked, and the dialling of names and through proxies.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// socketBuffer holds a second of three senders' video. The kernel may grant less.
	socketBuffer = 1 << 20
	// A socket whose reads fail mostErrors times running has been taken away, as iOS does from a suspended
	// application. One error can be the echo of an ICMP message, which anyone can forge.
	mostErrors = 16
)

// A Socket is a party's presence on one interface. It is safe for concurrent use.
type Socket struct {
	Interface
	// own is at the interface's Addr. If that is IPv4, six is for IPv6, where the system has it.
	own, six *port
	trust    *tls.Config
	receive  func(wire.Datagram)
	broken   atomic.Bool
	// sentTCP, receivedTCP and resentTCP wait for TakeTCP.
	sentTCP, receivedTCP, resentTCP atomic.Int64

	ctx     context.Context // ends with the socket
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	lanes   map[netip.AddrPort]*lane
	remotes []*remote
}

// A port is one UDP socket.
type port struct {
	*net.UDPConn
	raw syscall.RawConn
	// whole says that it forbids fragments.
	whole atomic.Bool
}

// Open starts passing what arrives on an interface to receive, which is called
// from several goroutines and must not keep the data. Trust checks relays' certificates.
func Open(on Interface, trust *tls.Config, receive func(wire.Datagram)) (_ *Socket, err error) {
	s := &Socket{Interface: on, trust: trust, receive: receive, lanes: map[netip.AddrPort]*lane{}}
	if s.own, err = on.listen("udp", on.Addr); err != nil {
		return nil, err
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	if on.Addr.Is4() {
		// It has no address of its own, so IPv6 may come, go and renumber without disturbing the call.
		s.six, _ = on.listen("udp6", netip.IPv6Unspecified())
	} else if !on.Addr.IsLoopback() {
		s.running.Go(func() {
			for pause := HeadStart; !on.findNAT64(s.ctx) && wait.For(s.ctx, pause); {
				pause = min(2*pause, time.Minute)
			}
		})
	}
	for _, p := range s.ports() {
		s.running.Go(func() { s.read(p) })
	}
	return s, nil
}

func (i Interface) listen(network string, at netip.Addr) (*port, error) {
	listener := net.ListenConfig{Control: i.bind}
	conn, err := listener.ListenPacket(context.Background(), network, netip.AddrPortFrom(at, 0).String())
	if err != nil {
		return nil, err
	}
	p := &port{UDPConn: conn.(*net.UDPConn)}
	p.raw, _ = p.SyscallConn() // fails only for a nil connection
	p.SetReadBuffer(socketBuffer)
	p.SetWriteBuffer(socketBuffer)
	return p, nil
}

func (s *Socket) ports() []*port {
	if s.six == nil {
		return []*port{s.own}
	}
	return []*port{s.own, s.six}
}

// Local returns the address of the UDP socket in the interface's own family.
func (s *Socket) Local() netip.AddrPort {
	return wire.Unmapped(s.own.LocalAddr().(*net.UDPAddr).AddrPort())
}

// Broken reports that the system has taken a socket away. Close this one, and Open another.
func (s *Socket) Broken() bool { return s.broken.Load() }

// Send never waits and never fails: a packet that cannot leave now is lost, as
// it would be further along. It does not keep the data.
func (s *Socket) Send(d wire.Datagram) {
	if d.Addr = wire.Unmapped(d.Addr); s.Addr.IsLoopback() && isForFarServer(d) {
		s.access.farRelay.CompareAndSwap(nil, new(d.Addr.Addr()))
	}
	if isForFarServer(d) {
		s.seek(d.Addr.Addr())
	}
	switch {
	case !d.Addr.IsValid():
	case d.TLS:
		s.sendTLS(d)
	case s.isPlain(d):
		s.sendTo(d.Addr, d.Data)
	default:
		s.sendMapped(time.Now(), d)
	}
}

func isForFarServer(d wire.Datagram) bool {
	return isControl(d.Data) && isFar(d.Addr.Addr()) && !standIns.Contains(d.Addr.Addr())
}

func (s *Socket) sendTo(to netip.AddrPort, packet []byte) (left bool) {
	p := s.own
	if to.Addr().Is4() != s.Addr.Is4() {
		p = s.six
	}
	if p == nil {
		return false
	}
	var ended func(error) error
	if isControl(packet) && s.access.Tried.open() { // first, or this would write over a quick answer
		ended = s.try(Step{How: UDP, To: to.String()})
	}
	err := ErrRuledOut
	if s.mayReach(to.Addr()) {
		err = p.sendWhole(to, packet)
	}
	if errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ENOTCONN) {
		s.broken.Store(true)
	}
	if ended != nil && err != nil {
		ended(err)
	}
	return err == nil
}

// Close returns once receive will not be called again.
func (s *Socket) Close() {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	for _, p := range s.ports() {
		p.Close()
	}
	s.running.Wait()
}

func (s *Socket) read(p *port) {
	buf := make([]byte, wire.MaxDatagram+1) // one more, so that a longer packet is not cut to a valid length
	for failures := 0; failures < mostErrors; {
		n, from, err := p.receive(buf)
		if err != nil && n <= 0 { // Windows fails a packet that is too long, but fills the buffer
			failures++
			continue
		}
		if failures, from = 0, wire.Unmapped(from); isControl(buf[:n]) && s.access.Tried.open() {
			s.access.Tried.note(Step{Network: s.Name, How: UDP, To: from.String()})
		}
		if addr, now := s.unroute(from, buf[:n]); now && err == nil {
			s.receive(wire.Datagram{Network: s.Name, Addr: addr, Data: buf[:n]})
		}
	}
	s.broken.Store(true)
}
