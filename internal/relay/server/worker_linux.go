package server

import (
	"errors"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/sys/mmsg"
)

// batchSize is the most packets that one system call reads.
const batchSize = 64

// A worker moves the packets of its share of the seats, a batch at a time.
type worker struct {
	server        *Server
	port          *batchedPort
	media, prompt inbox
	out           outbox
	index         int
}

func newWorker(s *Server, p *batchedPort, index int) *worker {
	w := &worker{server: s, port: p, index: index}
	media, prompt := p.sockets[2*index], p.sockets[2*index+1]
	w.media.init(media)
	w.prompt.init(prompt)
	w.out.init(media, p.ipv6, s)
	return w
}

func (w *worker) run() {
	send := w.out.add
	for !w.port.stopped.Load() {
		// Media is read first and handled last, so that a Join is always ahead of the Media that followed it.
		media, prompt := w.media.fill(), w.prompt.fill()
		w.out.took = time.Now()
		w.handle(&w.prompt, prompt, send)
		w.handle(&w.media, media, send)
		w.out.flush()
		if prompt < batchSize && w.server.kernel != nil {
			w.server.kernel.CaughtUp(w.index)
		}
		if media < batchSize && prompt < batchSize {
			w.wait()
		}
	}
}

func (w *worker) wait() {
	fds := []unix.PollFd{
		{Fd: int32(w.port.closing), Events: unix.POLLIN},
		{Fd: int32(w.media.fd), Events: unix.POLLIN},
		{Fd: int32(w.prompt.fd), Events: unix.POLLIN},
	}
	_, _ = unix.Poll(fds, -1)
}

func (w *worker) handle(in *inbox, n int, send relay.Send) {
	if n == 0 {
		return
	}
	s, wall := w.server, time.Now()
	waited := waitedUntil(wall, in.stamp[:in.headers[0].Controllen])
	if waited > staleAfter {
		s.meter.drop(stale, n)
		return
	}
	s.meter.received(n, time.Duration(n)*waited)
	now := s.clock.at(wall)
	for i := range n {
		s.relay.Receive(now, relay.Peer{Addr: in.names[i].addr()}, in.packets[i][:in.headers[i].Len], send)
	}
}

// An inbox is a socket, and room for a batch from it.
type inbox struct {
	fd      int
	filled  int
	headers [batchSize]mmsg.Header
	vectors [batchSize]unix.Iovec
	names   [batchSize]sockaddr
	// stamp says when the first packet came. The others are taken to be as old.
	stamp [32]byte
	// A packet that is too long is cut to a length that is still too long.
	packets [batchSize][wire.MaxDatagram + 48]byte
}

func (in *inbox) init(fd int) {
	in.fd, in.filled = fd, batchSize
	for i := range in.headers {
		in.vectors[i].Base = &in.packets[i][0]
		in.vectors[i].SetLen(len(in.packets[i]))
		h := &in.headers[i]
		h.Iov, h.Iovlen, h.Name = &in.vectors[i], 1, &in.names[i][0]
	}
	in.headers[0].Control = &in.stamp[0]
}

func (in *inbox) fill() int {
	for i := range in.filled { // the kernel wrote over these
		in.headers[i].Namelen = uint32(len(in.names[i]))
	}
	in.headers[0].SetControllen(len(in.stamp))
	in.filled, _ = mmsg.Receive(in.fd, in.headers[:])
	return in.filled
}

// An outbox gathers packets without copying them, so it must be flushed before an inbox is filled again.
type outbox struct {
	hand
	fd      int
	ipv6    bool
	n       int
	headers [2 * batchSize]mmsg.Header
	// Each copy of a packet has a header of its own, for its stamp, and then the body that all share.
	vectors [2 * batchSize][2]unix.Iovec
	stamped [2 * batchSize][wire.HeaderSize]byte
	names   [2 * batchSize]sockaddr
}

func (out *outbox) init(fd int, ipv6 bool, s *Server) {
	out.fd, out.ipv6, out.server = fd, ipv6, s
	for i := range out.headers {
		h := &out.headers[i]
		h.Iov, h.Iovlen, h.Name = &out.vectors[i][0], 2, &out.names[i][0]
		h.Iov.Base = &out.stamped[i][0]
		h.Iov.SetLen(wire.HeaderSize)
	}
}

func (out *outbox) add(to relay.Peer, packet []byte) {
	if to.TLS || to.Browser {
		out.send(to, packet)
		return
	}
	body := packet[copy(out.stamped[out.n][:], packet):]
	out.vectors[out.n][1].Base = unsafe.SliceData(body)
	out.vectors[out.n][1].SetLen(len(body))
	out.headers[out.n].Namelen = out.names[out.n].set(to.Addr, out.ipv6)
	if out.n++; out.n == len(out.headers) {
		out.flush()
	}
}

func (out *outbox) flush() {
	if out.n == 0 {
		return
	}
	var packets, bytes int
	for batch := out.headers[:out.n]; len(batch) > 0; {
		if out.drops(len(batch)) {
			out.n -= len(batch)
			break
		}
		sent, err := mmsg.Send(out.fd, batch)
		for _, h := range batch[:sent] {
			packets, bytes = packets+1, bytes+int(h.Len)
		}
		if errors.Is(err, unix.EAGAIN) {
			break
		} else if err != nil {
			sent = 1 // only this one's address is at fault
		}
		batch = batch[sent:]
	}
	out.server.meter.sent(packets, bytes)
	if packets < out.n {
		out.server.meter.drop(unsent, out.n-packets)
	}
	out.n = 0
}

// A sockaddr holds the kernel's sockaddr_in or sockaddr_in6.
type sockaddr [unix.SizeofSockaddrInet6]byte

func (s *sockaddr) family() *uint16 { return (*uint16)(unsafe.Pointer(s)) }

func (s *sockaddr) addr() netip.AddrPort {
	port := uint16(s[2])<<8 | uint16(s[3])
	if *s.family() == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(s[4:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(s[8:])).Unmap(), port)
}

func (s *sockaddr) set(a netip.AddrPort, ipv6 bool) (size uint32) {
	ip := a.Addr().As16()
	s[2], s[3] = byte(a.Port()>>8), byte(a.Port())
	if ipv6 {
		*s.family() = unix.AF_INET6
		copy(s[8:], ip[:])
		return unix.SizeofSockaddrInet6
	}
	*s.family() = unix.AF_INET
	copy(s[4:], ip[12:])
	return unix.SizeofSockaddrInet4
}
