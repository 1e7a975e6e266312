package server

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/wait"
	"github.com/harborline/harborline/internal/wire"
)

const (
	// unsentLimit keeps the kernel's queue to a few packets, so that the
	// backlog builds where old media can still be dropped.
	unsentLimit = 2 * wire.MaxDatagram
	// idleLimit closes a connection that has sent nothing authentic.
	idleLimit = 2 * wire.LaneTimeout
	// strangerLimit bounds the connections that hold no seat, and connectionsPerSeat the others.
	strangerLimit      = 1024
	connectionsPerSeat = 2 * wire.MaxParties
)

// streams carries packets over TLS, each after its length in two bytes, for networks that block UDP.
type streams struct {
	server   *Server
	listener *net.TCPListener
	config   *tls.Config

	mu   sync.RWMutex
	open map[netip.AddrPort]*backlog
	// strangers is a ring in which each new connection displaces the oldest that is still unknown.
	strangers [strangerLimit]net.Conn
	accepted  int
}

func newStreams(s *Server, l *net.TCPListener) *streams {
	return &streams{server: s, listener: l, config: s.config.Keys.ServerTLS(), open: map[netip.AddrPort]*backlog{}}
}

func (t *streams) serve(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	defer context.AfterFunc(ctx, func() { t.listener.Close() })()
	for {
		conn, err := t.listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			wait.For(ctx, pulseEvery) // out of descriptors, for now
			continue
		}
		known := t.receiveStranger(conn)
		wg.Go(func() {
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			t.carry(conn, known)
		})
	}
}

// receiveStranger returns what to call once the connection has proved itself.
func (t *streams) receiveStranger(conn net.Conn) (known func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	place := &t.strangers[t.accepted%strangerLimit]
	t.accepted++
	if *place != nil {
		(*place).Close()
	}
	*place = conn
	return sync.OnceFunc(func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if *place == conn && len(t.open) <= strangerLimit+connectionsPerSeat*t.server.config.Relay.Capacity {
			*place = nil
		}
	})
}

func (t *streams) carry(tcp *net.TCPConn, known func()) {
	_ = setOption(tcp, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentLimit) // without it, only slower
	from := wire.Unmapped(tcp.RemoteAddr().(*net.TCPAddr).AddrPort())
	raw := &wakefulConn{Conn: tcp, clock: &t.server.clock, stops: t.server.clock.pulse()}
	conn, queue := tls.Server(raw, t.config), newBacklog()
	t.mu.Lock()
	t.open[from] = queue
	t.mu.Unlock()

	var writer sync.WaitGroup
	writer.Go(func() {
		t.write(conn, queue)
		tcp.Close()
	})
	t.read(conn, raw, from, known)

	t.mu.Lock()
	if t.open[from] == queue {
		delete(t.open, from)
	}
	t.mu.Unlock()
	tcp.Close()
	queue.close()
	writer.Wait()
}

func (t *streams) read(conn *tls.Conn, raw *wakefulConn, from netip.AddrPort, known func()) {
	s, in := t.server, wire.NewStream(conn)
	extended := s.clock.now()
	conn.SetDeadline(time.Now().Add(idleLimit))
	for {
		packet, err := in.Next()
		if err != nil {
			return
		}
		if raw.stale {
			s.meter.drop(stale, 1)
			continue
		}
		s.meter.received(1, 0)
		now := s.clock.now()
		if s.relay.Receive(now, relay.Peer{Addr: from, TLS: true}, packet, s.send) != relay.Kept {
			continue
		}
		// Anyone who has seen a Ping can repeat it.
		if t := wire.Type(packet[0]); t.Sealed() || t == wire.TypeJoin {
			known()
		}
		if now-extended > time.Second {
			extended = now
			conn.SetDeadline(time.Now().Add(idleLimit))
		}
	}
}

// write makes a TLS record of each packet, so that none waits for the segments of a later one.
func (t *streams) write(conn io.Writer, queue *backlog) {
	s := t.server
	for range queue.ready {
		for {
			framed, dropped := queue.pop(s.clock.now())
			s.meter.drop(tlsBacklog, dropped)
			if framed == nil {
				break
			}
			if _, err := conn.Write(framed); err != nil {
				return
			}
			s.meter.sent(1, len(framed))
		}
	}
}

// send never waits for the connection.
func (t *streams) send(to netip.AddrPort, packet []byte) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if queue := t.open[to]; queue == nil || !queue.push(t.server.clock.now(), packet) {
		t.server.meter.drop(tlsBacklog, 1)
	}
}

func setOption(conn syscall.Conn, level, name, value int) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = raw.Control(func(fd uintptr) { optionErr = unix.SetsockoptInt(int(fd), level, name, value) })
	return errors.Join(err, optionErr)
}
