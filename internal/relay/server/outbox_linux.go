package server

import (
	"errors"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/relay/envelope"
	"github.com/harborline/harborline/internal/relay/ring"
	"github.com/harborline/harborline/internal/sys/mmsg"
)

// batchSize is the most packets that one system call moves.
const batchSize = ring.MostInHand

// A batch is a socket, and room for packets on their way to or from it.
type batch struct {
	fd      int
	n       int
	headers [batchSize]mmsg.Header
	vectors [batchSize]unix.Iovec
	names   [batchSize]sockaddr
	// A packet that is too long is cut to a length that is still too long.
	packets [batchSize][envelope.MaxDatagram + 36]byte
}

func (b *batch) init(fd int) {
	b.fd = fd
	for i := range b.headers {
		b.vectors[i].Base = &b.packets[i][0]
		b.vectors[i].SetLen(len(b.packets[i]))
		h := &b.headers[i]
		h.Iov, h.Iovlen, h.Name, h.Namelen = &b.vectors[i], 1, &b.names[i][0], uint32(len(b.names[i]))
	}
}

// An outbox gathers packets for one socket.
type outbox struct {
	batch
	hand      *hand
	ifRefused [batchSize]loss
}

func newOutbox(fd int, h *hand) *outbox {
	out := &outbox{hand: h}
	out.init(fd)
	return out
}

// room returns the buffer to append the next packet to, and its address to fill in.
func (out *outbox) room() ([]byte, *sockaddr) { return out.packets[out.n][:0], &out.names[out.n] }

// add takes what was appended to room.
func (out *outbox) add(packet []byte, ifRefused loss) {
	out.ifRefused[out.n] = ifRefused
	out.vectors[out.n].SetLen(len(packet))
	if out.n++; out.n == batchSize {
		out.flush()
	}
}

func (out *outbox) flush() {
	if out == nil || out.n == 0 {
		return
	}
	var packets, bytes int
	for batch := out.headers[:out.n]; len(batch) > 0; {
		if out.hand.drops(len(batch)) {
			break
		}
		sent, err := mmsg.Send(out.fd, batch)
		for _, h := range batch[:sent] {
			packets, bytes = packets+1, bytes+int(h.Len)
		}
		if errors.Is(err, unix.EAGAIN) {
			out.refuse(out.n-len(batch), out.n)
			break
		} else if err != nil {
			sent = 1 // only this one's address is at fault
			out.refuse(out.n-len(batch), out.n-len(batch)+1)
		}
		batch = batch[sent:]
	}
	out.hand.server.meter.sent(packets, bytes)
	out.n = 0
}

// refuse counts some of its packets, which the kernel would not take.
func (out *outbox) refuse(first, end int) {
	for _, why := range out.ifRefused[first:end] {
		out.hand.server.meter.drop(why, 1)
	}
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

func (s *sockaddr) set(a netip.AddrPort, ipv6 bool) {
	ip := a.Addr().As16()
	s[2], s[3] = byte(a.Port()>>8), byte(a.Port())
	if ipv6 {
		*s.family() = unix.AF_INET6
		copy(s[8:], ip[:])
		return
	}
	*s.family() = unix.AF_INET
	copy(s[4:], ip[12:])
}
