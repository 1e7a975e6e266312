package sim

import (
	"net/netip"
	"slices"

	"github.com/harborline/harborline/internal/endpoint/usage"
	"github.com/harborline/harborline/internal/proving/tcp"
)

// The sizes of a TLS 1.3 handshake with X25519 and a chain of two ECDSA certificates, and of a record's framing.
const (
	clientHelloBytes = 300
	serverHelloBytes = 1300
	finishedBytes    = 64
	recordOverhead   = 22
)

// A stream is one end of a TLS connection. What it carries is a size, and a
// function that the other process runs once that many bytes have arrived.
type stream struct {
	conn   *tcp.Conn
	port   *port
	remote netip.AddrPort // public; a server learns it from the first SYN
	peer   *stream
	server bool

	written int
	inbox   []message

	ready, closed bool
	// These run in the process, and may be nil.
	onConnect, onReady, onWritable, onClose func()
	// lane is set on a connection to a relay.
	lane *lane
	// count takes the bytes that Linux would count: each segment sent, each header received, and the data received once.
	count func(usage.TCP)
	// countResent, if set, takes those that Apple and Windows would. unsent is the number of the first segment that has never been sent.
	countResent  func(usage.TCP)
	read, unsent int
}

type message struct {
	end  int // the offset of its last byte
	read func()
}

// dial opens a connection. One to an address that nobody has just never gets ready.
func (w *World) dial(from *port, to netip.AddrPort, mss int) *stream {
	s := w.dialTCP(from, to, mss)
	s.handshake()
	return s
}

// dialTCP leaves the handshake for later.
func (w *World) dialTCP(from *port, to netip.AddrPort, mss int) *stream {
	client, server := w.newStream(), w.newStream()
	client.port, client.remote, client.peer = from, to, server
	server.peer, server.server = client, true
	client.conn.MSS, server.conn.MSS = mss, mss
	from.host.streams = append(from.host.streams, client)
	client.conn.Dial()
	return client
}

func (s *stream) handshake() {
	s.write(clientHelloBytes, func() {
		s.peer.write(serverHelloBytes, func() {
			s.write(finishedBytes, s.peer.open)
			s.open()
		})
	})
}

func (w *World) newStream() *stream {
	s := &stream{conn: tcp.New(&w.Timeline), count: func(usage.TCP) {}}
	s.conn.Send = func(segment tcp.Segment) { s.send(s.remote, segment, false) }
	s.conn.Readable = s.readable
	s.conn.Writable = func() {
		if s.onWritable != nil && s.port.host.state == running {
			s.onWritable()
		}
	}
	return s
}

func (s *stream) open() {
	if s.ready = true; s.onReady != nil {
		s.onReady()
	}
}

// write sends one TLS record.
func (s *stream) write(size int, read func()) {
	if s.closed {
		return
	}
	s.written += size + recordOverhead
	s.peer.inbox = append(s.peer.inbox, message{s.written, read})
	s.conn.Write(size + recordOverhead)
}

func (s *stream) readable(total int) {
	s.count(usage.TCP{ReceivedBytes: int64(total - s.read)})
	s.read = total
	for len(s.inbox) > 0 && s.inbox[0].end <= total && !s.closed {
		m := s.inbox[0]
		s.inbox = s.inbox[1:]
		s.port.host.do(m.read)
	}
}

func (s *stream) send(to netip.AddrPort, segment tcp.Segment, reset bool) {
	w := s.port.host.world
	p := w.newPacket(s.port, to, segment.Size())
	s.count(usage.TCP{SentBytes: int64(p.size)})
	if number, hasData := segment.Number(); hasData && s.countResent != nil {
		if number < s.unsent {
			s.countResent(usage.TCP{ResentBytes: int64(p.size)})
		}
		s.unsent = max(s.unsent, number+1)
	}
	p.stream, p.segment, p.reset = s.peer, segment, reset
	w.step(p, (*World).leaveHost)
}

// arrive is the kernel's part, which goes on while the process is paused or dead.
func (s *stream) arrive(p *packet) {
	if s.server && s.port == nil {
		s.port, s.remote = p.to, p.src
		s.closed = p.to.accept == nil || p.to.host.state == dead || !p.segment.IsSyn()
		if !s.closed {
			p.to.host.streams = append(p.to.host.streams, s)
			p.to.accept(s)
		}
	}
	switch known := !s.closed && p.src == s.remote; {
	case p.reset && known:
		s.drop()
	case known:
		s.count(usage.TCP{ReceivedBytes: tcp.HeaderBytes})
		s.conn.Receive(p.segment)
		if connected := s.onConnect; connected != nil {
			s.onConnect = nil
			s.port.host.do(connected)
		}
	case !p.reset:
		s.send(p.src, tcp.Segment{}, true)
	}
}

// close ends the connection with a reset, which may be lost.
func (s *stream) close() {
	if !s.closed {
		s.send(s.remote, tcp.Segment{}, true)
		s.drop()
	}
}

func (s *stream) drop() {
	h := s.port.host
	s.closed = true
	s.conn.Close()
	h.streams = slices.DeleteFunc(h.streams, func(other *stream) bool { return other == s })
	if s.onClose != nil {
		h.do(s.onClose)
	}
}
