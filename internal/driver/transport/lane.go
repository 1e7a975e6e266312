package transport

import (
	"context"
	secret "crypto/rand"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/sys/unqueued"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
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
	// longestRest is between two tries to add a connection to a lane.
	longestRest = time.Minute
	// maxLanes is well above the relays that one call considers.
	maxLanes = 32
)

// A lane is a TLS connection to a relay, from the first packet for it until it fails.
// Once it is busy it has several more, and whichever has room takes the next packet.
type lane struct {
	to      netip.AddrPort
	to6     netip.Addr
	waiting chan parcel
	tie     wire.Tie
	// carried counts bytes of Media each way, and busy is closed as they pass wire.WidenAfter.
	carried atomic.Int64
	busy    chan struct{}
	// thrifty is as the last packet asked. Nothing is counted meanwhile.
	thrifty atomic.Bool

	ctx context.Context
	end context.CancelFunc
	vigil
}

func (s *Socket) newLane(d wire.Datagram) *lane {
	l := &lane{to: d.Addr, to6: d.Addr6, waiting: make(chan parcel, maxWaiting), busy: make(chan struct{})}
	l.ctx, l.end = context.WithCancel(s.ctx)
	secret.Read(l.tie[:])
	return l
}

func (l *lane) count(bytes int) {
	if l.thrifty.Load() {
		return
	}
	if total := l.carried.Add(int64(bytes)); total > wire.WidenAfter && total-int64(bytes) <= wire.WidenAfter {
		close(l.busy)
	}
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
		l = s.newLane(d)
		s.lanes[d.Addr] = l
		s.running.Go(func() { s.keep(l, nil) })
	}
	s.watch(l, d)
	l.thrifty.Store(d.Thrifty)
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

// keep runs a lane and then forgets it, so that the next packet dials again. It may be a rival to an old one.
func (s *Socket) keep(l, old *lane) {
	s.carry(l, old)
	wait.For(s.ctx, redialAfter/2+rand.N(redialAfter))
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lanes[l.to] == l {
		l.dismissRival()
		delete(s.lanes, l.to)
	}
}

func (s *Socket) carry(l, old *lane) {
	ctx := l.ctx
	defer l.end()
	first, err := s.connect(ctx, l, wire.FirstUnsent)
	if err != nil || old != nil && !s.replace(old, l) {
		return
	}
	heard := func(packet []byte) {
		l.dismissRival()
		first.SetReadDeadline(time.Now().Add(silenceLimit))
		if _, isTie := wire.ParseTie(packet); !isTie {
			l.count(wire.MediaBytes(packet))
			s.receive(wire.Datagram{Network: s.Name, Addr: l.to, TLS: true, Data: packet})
		}
	}
	s.running.Go(func() {
		defer l.end()
		l.write(ctx, first)
	})
	s.running.Go(func() {
		select {
		case <-ctx.Done():
		case <-l.busy:
			for range wire.Strands - 1 {
				s.running.Go(func() { s.keepStrand(ctx, l, heard) })
			}
		}
	})
	first.SetReadDeadline(time.Now().Add(silenceLimit))
	unframe(first, heard)
}

// keepStrand tries again, ever less often, while the lane carries media. The relay refuses a strand until the lane has its seat.
func (s *Socket) keepStrand(ctx context.Context, l *lane, heard func(packet []byte)) {
	for rest := redialAfter; ; rest = min(4*rest, longestRest) {
		s.strand(ctx, l, heard)
		for carried, waited := l.carried.Load(), time.Duration(0); waited < rest || l.carried.Load() == carried; waited += redialAfter {
			if !wait.For(ctx, redialAfter) {
				return
			}
		}
	}
}

// strand is one more connection of a lane. It carries nothing until the relay has echoed the tie, as an old one would not.
func (s *Socket) strand(ctx context.Context, l *lane, heard func(packet []byte)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, err := s.connect(ctx, l, 0)
	if err != nil {
		return
	}
	tied := sync.OnceFunc(func() {
		conn.SetReadDeadline(time.Time{})
		s.running.Go(func() { l.write(ctx, conn) })
	})
	conn.SetReadDeadline(time.Now().Add(handshakeLimit))
	unframe(conn, func(packet []byte) {
		tied()
		heard(packet)
	})
}

// connect opens a connection that lasts until ctx ends, and sends the lane's tie.
func (s *Socket) connect(ctx context.Context, l *lane, unsent int) (*tls.Conn, error) {
	dialling, stop := context.WithTimeout(ctx, handshakeLimit)
	defer stop()
	shake := func(ctx context.Context, tcp *conn) error {
		limited := &unqueued.Conn{TCPConn: tcp.TCPConn}
		limited.Limit(unsent)
		secured, began := tls.Client(tcp.guard(limited), s.trust), time.Now()
		err := secured.HandshakeContext(ctx)
		if tcp.Handshook(err); err == nil {
			tcp.secured = secured
			l.trip.CompareAndSwap(nil, new(time.Since(began)))
		}
		return err
	}
	tcp, err := s.Interface.connect(dialling, l.to.String(), []netip.Addr{l.to6}, manner{s.bind, shake})
	if err != nil {
		return nil, err
	}
	if first := unsent == wire.FirstUnsent; first && tcp.step.How == Tunnel {
		l.tie.MarkProxied()
	}
	s.running.Go(func() { s.count(ctx, tcp) })
	if tcp.secured == nil {
		if err = shake(dialling, tcp); err != nil {
			return nil, err
		}
	}
	_, err = tcp.secured.Write(l.tie.Framed())
	return tcp.secured, err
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
			l.count(wire.MediaBytes(p.framed[wire.PrefixSize:]))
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
