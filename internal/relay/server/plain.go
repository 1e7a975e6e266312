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
	"github.com/harborline/harborline/internal/relay/envelope"
)

// socketBuffer holds tens of milliseconds of a busy core's packets. The system may grant less.
const socketBuffer = 8 << 20

// A plainPort reads and writes one packet at a time, on one socket.
type plainPort struct {
	*net.UDPConn
	browsers bool
}

func listenPlain(addr netip.AddrPort, browsers bool) (port, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return nil, err
	}
	_, _ = conn.SetReadBuffer(socketBuffer), conn.SetWriteBuffer(socketBuffer)
	if err := setOption(conn, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return plainPort{conn, browsers}, nil
}

func (p plainPort) serve(s *Server) {
	packet, control := make([]byte, envelope.MaxDatagram), make([]byte, stampSpace)
	in := &intake{hand: hand{server: s}}
	for in.out = in.send; ; {
		n, controlLen, _, from, err := p.ReadMsgUDPAddrPort(packet, control)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue
		}
		if took := time.Now(); in.begin(took, 1, waitedUntil(took, control[:controlLen])) {
			in.take(relay.Peer{Addr: wire.Unmapped(from), Browser: p.browsers}, packet[:n])
		}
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
