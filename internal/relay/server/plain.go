package server

import (
	"errors"
	"net"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
)

// socketBuffer holds tens of milliseconds of a busy core's packets. The system may grant less.
const socketBuffer = 8 << 20

// A plainPort reads and writes one packet at a time, on one socket.
type plainPort struct{ *net.UDPConn }

func listenPlain(addr netip.AddrPort) (port, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return nil, err
	}
	_, _ = conn.SetReadBuffer(socketBuffer), conn.SetWriteBuffer(socketBuffer)
	if err := setOption(conn, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return plainPort{conn}, nil
}

func (p plainPort) serve(s *Server) {
	packet, control := make([]byte, wire.MaxDatagram+1), make([]byte, stampSpace)
	h := &hand{server: s}
	for send := h.send; ; {
		n, controlLen, _, from, err := p.ReadMsgUDPAddrPort(packet, control)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue
		}
		h.took = time.Now()
		waited := waitedUntil(h.took, control[:controlLen])
		if waited > staleAfter {
			s.meter.drop(stale, 1)
			continue
		}
		s.meter.received(1, waited)
		s.relay.Receive(s.clock.now(), relay.Peer{Addr: wire.Unmapped(from)}, packet[:n], send)
	}
}

func (p plainPort) send(to netip.AddrPort, packet []byte) error {
	_, err := p.WriteToUDPAddrPort(packet, to)
	return err
}

func (p plainPort) release() { p.Close() }

func (plainPort) overflows() uint64 { return 0 } // the system does not say

var stampSpace = unix.CmsgSpace(int(unsafe.Sizeof(unix.Timeval{})))

// waitedUntil reads the kernel's note of when a packet came, which is the only control message asked for.
func waitedUntil(now time.Time, control []byte) time.Duration {
	if len(control) < unix.CmsgLen(int(unsafe.Sizeof(unix.Timeval{}))) {
		return 0
	}
	came := (*unix.Timeval)(unsafe.Pointer(&control[unix.CmsgLen(0)]))
	return time.Duration(max(now.UnixNano()-came.Nano(), 0))
}
