package transport

import (
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"github.com/harborline/harborline/internal/wait"
	"github.com/harborline/harborline/internal/wire"
)

const (
	// maxUnsent is what the kernel may hold that it has not sent yet: two
	// packets. The rest waits here, where it can still be dropped.
	maxUnsent = 2 * wire.MaxDatagram
	// staleAfter leaves a packet a chance to cross the path within the 400 ms deadline.
	staleAfter = 200 * time.Millisecond
	// maxWaiting is more than staleAfter holds at the highest rate.
	maxWaiting = 128
	// handshakeLimit allows for a satellite's round trips with one of them lost.
	handshakeLimit = 5 * time.Second
	// silenceLimit closes a connection that is unused, or dead. After an outage,
	// a new connection is quicker than the old one's backed-off retransmission.
	silenceLimit = 5 * time.Second
	// redialAfter, give or take half, keeps a relay that refuses connections from being dialled for each packet.
	redialAfter = 300 * time.Millisecond
	// maxLanes is well above the relays that one call considers.
	maxLanes = 32
)

// A lane is one TLS connection to a relay, from the first packet for it until it fails.
type lane struct {
	to      netip.AddrPort
	waiting chan parcel
}

// A parcel is a packet behind its two-byte length.
type parcel struct {
	queued time.Time
	framed []byte
}

func (s *Socket) sendTLS(d wire.Datagram) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.lanes[d.Addr]
	if l == nil {
		if s.ctx.Err() != nil || len(s.lanes) >= maxLanes {
			return
		}
		l = &lane{to: d.Addr, waiting: make(chan parcel, maxWaiting)}
		s.lanes[d.Addr] = l
		s.running.Go(func() { s.keep(l) })
	}
	l.add(d.Data)
}

// add makes room by dropping the oldest packet. Only one goroutine may call it at a time.
func (l *lane) add(packet []byte) {
	if len(l.waiting) == maxWaiting {
		select {
		case <-l.waiting:
		default:
		}
	}
	l.waiting <- parcel{time.Now(), wire.Framed(packet)}
}

// keep runs a lane and then forgets it, so that the next packet dials again.
func (s *Socket) keep(l *lane) {
	s.carry(l)
	wait.For(s.ctx, redialAfter/2+rand.N(redialAfter))
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.lanes, l.to)
}

func (s *Socket) carry(l *lane) {
	dialling, stop := context.WithTimeout(s.ctx, handshakeLimit)
	defer stop()
	tcp, err := s.Dial(dialling, "tcp", l.to.String())
	if err != nil {
		return
	}
	defer tcp.Close()
	if raw, err := tcp.(*net.TCPConn).SyscallConn(); err == nil {
		raw.Control(limitUnsent)
	}
	conn := tls.Client(tcp, s.trust)
	if conn.HandshakeContext(dialling) != nil {
		return
	}
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	s.running.Go(func() {
		defer cancel()
		l.write(ctx, conn)
	})
	context.AfterFunc(ctx, func() { tcp.Close() })
	conn.SetReadDeadline(time.Now().Add(silenceLimit))
	unframe(conn, func(packet []byte) {
		conn.SetReadDeadline(time.Now().Add(silenceLimit))
		s.receive(wire.Datagram{Network: s.Name, Addr: l.to, TLS: true, Data: packet})
	})
}

// write sends the packets that are still fresh when the connection has room for them.
func (l *lane) write(ctx context.Context, w io.Writer) {
	for {
		select {
		case <-ctx.Done():
			return
		case p := <-l.waiting:
			if time.Since(p.queued) > staleAfter {
				continue
			}
			if _, err := w.Write(p.framed); err != nil {
				return
			}
		}
	}
}

// unframe passes on each packet of a stream, until it ends or names an impossible length.
func unframe(stream io.Reader, each func(packet []byte)) {
	for in := wire.NewStream(stream); ; {
		packet, err := in.Next()
		if err != nil {
			return
		}
		each(packet)
	}
}
