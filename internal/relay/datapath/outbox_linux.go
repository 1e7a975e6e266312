package datapath

import (
	"errors"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay/envelope"
	"github.com/harborline/harborline/internal/relay/ring"
	"github.com/harborline/harborline/internal/sys/mmsg"
)

// BatchSize is the most packets that one system call moves.
const BatchSize = ring.MostInHand

// A batch is a socket, and room for packets on their way to or from it.
type batch struct {
	fd      int
	n       int
	headers [BatchSize]mmsg.Header
	vectors [BatchSize]unix.Iovec
	names   [BatchSize]sockaddr
	// A packet that is too long is cut to a length that is still too long.
	packets [BatchSize][envelope.MaxDatagram + 36]byte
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

// An outbox is a socket as a Sink. It takes all who come by its port.
type outbox struct {
	batch
	hand           *Hand
	ipv6, browsers bool
	ifRefused      [BatchSize]Loss
}

func newOutbox(port Port, worker int, h *Hand) *outbox {
	p := port.(*batchedPort)
	out := &outbox{hand: h, ipv6: p.ipv6, browsers: p.browsers}
	out.init(p.socketsOf(worker)[0])
	return out
}

func (out *outbox) Room(_ time.Duration, to *Flow, spare []byte) (room []byte, takes bool) {
	if to.Peer.Browser != out.browsers {
		return nil, false
	}
	if out.names[out.n].set(to.Peer.Addr, out.ipv6); spare != nil {
		return spare, true
	}
	return out.packets[out.n][:0], true
}

func (out *outbox) Add(datagram []byte, of wire.Type) {
	out.ifRefused[out.n] = ifRefused(of)
	out.vectors[out.n].Base = &datagram[0]
	out.vectors[out.n].SetLen(len(datagram))
	if out.n++; out.n == BatchSize {
		out.Flush()
	}
}

func (out *outbox) Flush() (behind bool) {
	if out.n == 0 {
		return false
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
	out.hand.Plane.Meter.Sent(packets, bytes)
	out.hand.Plane.Meter.socketOut.Add(uint64(packets))
	out.n = 0
	return false
}

// refuse counts some of its packets, which the kernel would not take.
func (out *outbox) refuse(first, end int) {
	for _, why := range out.ifRefused[first:end] {
		out.hand.Plane.Meter.Drop(why, 1)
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
