package bundle

import (
	"encoding/binary"
	"errors"
	"net"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/sys/mmsg"
)

const (
	batchSize = 64
	// firstParty is the address of party 0: 127.1.0.0.
	firstParty = 127<<24 | 1<<16
)

// A loopback is one socket that stands for every party at a relay. Linux gives all of 127.0.0.0/8 to the
// machine, so each packet can name a source of its own, and each answer says whom it was for.
type loopback struct {
	fd      int
	in, out batch
	waiting int
}

type batch struct {
	headers [batchSize]mmsg.Header
	vectors [batchSize]unix.Iovec
	names   [batchSize]unix.RawSockaddrInet4
	infos   [batchSize]struct {
		unix.Cmsghdr
		unix.Inet4Pktinfo
	}
	packets [batchSize][wire.MaxDatagram]byte
}

func (b *batch) init(port uint16) {
	for i := range b.headers {
		h, name, info := &b.headers[i], &b.names[i], &b.infos[i]
		name.Family, name.Addr = unix.AF_INET, [4]byte{127, 0, 0, 1}
		name.Port = binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, port))
		info.Level, info.Type = unix.IPPROTO_IP, unix.IP_PKTINFO
		info.SetLen(unix.CmsgLen(unix.SizeofInet4Pktinfo))
		b.vectors[i].Base = &b.packets[i][0]
		b.vectors[i].SetLen(wire.MaxDatagram)
		h.Iov, h.Iovlen, h.Control = &b.vectors[i], 1, (*byte)(unsafe.Pointer(info))
		h.Name, h.Namelen = (*byte)(unsafe.Pointer(name)), unix.SizeofSockaddrInet4
		h.SetControllen(int(unsafe.Sizeof(*info)))
	}
}

func openLoopback(port uint16) (*loopback, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	enlargeBuffers(uintptr(fd))
	if err := errors.Join(unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_PKTINFO, 1), unix.Bind(fd, &unix.SockaddrInet4{})); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	l := &loopback{fd: fd}
	l.in.init(port)
	l.out.init(port)
	return l, nil
}

func (l *loopback) close() { unix.Close(l.fd) }

func (l *loopback) write(party uint32, data []byte) {
	l.out.vectors[l.waiting].SetLen(copy(l.out.packets[l.waiting][:], data))
	binary.BigEndian.PutUint32(l.out.infos[l.waiting].Spec_dst[:], firstParty+party)
	if l.waiting++; l.waiting == batchSize {
		l.flush()
	}
}

// flush loses a packet that the system refuses, as any network would.
func (l *loopback) flush() {
	for at := 0; at < l.waiting; {
		n, _ := mmsg.Send(l.fd, l.out.headers[at:l.waiting])
		at += max(n, 1)
	}
	l.waiting = 0
}

// read yields what the relay has sent, and to which party.
func (l *loopback) read(yield func(party uint32, data []byte) bool) {
	for n := batchSize; n == batchSize; {
		n, _ = mmsg.Receive(l.fd, l.in.headers[:])
		for i := range n {
			party := binary.BigEndian.Uint32(l.in.infos[i].Addr[:]) - firstParty
			if l.in.names[i] == l.out.names[0] && party < MaxParties && !yield(party, l.in.packets[i][:l.in.headers[i].Len]) {
				return
			}
		}
	}
}

func enlarge(conn *net.UDPConn) {
	if raw, err := conn.SyscallConn(); err == nil {
		raw.Control(enlargeBuffers)
	}
}

// enlargeBuffers gets no more than net.core.rmem_max allows, unless the process is privileged.
func enlargeBuffers(fd uintptr) {
	for _, option := range [...]int{unix.SO_RCVBUF, unix.SO_RCVBUFFORCE, unix.SO_SNDBUF, unix.SO_SNDBUFFORCE} {
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, option, socketBuffer)
	}
}
