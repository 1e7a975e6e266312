package datapath

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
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

// ListenPlain opens a port that moves one packet at a time, on one core.
func ListenPlain(addr netip.AddrPort, browsers bool) (Port, error) {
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

func (p plainPort) Serve(plane *Plane) {
	packet, control := make([]byte, envelope.MaxDatagram), make([]byte, stampSpace)
	in := &intake{Hand: Hand{Plane: plane}}
	for in.out = in.Send; ; {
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

func (p plainPort) Send(to netip.AddrPort, packet []byte) error {
	_, err := p.WriteToUDPAddrPort(packet, to)
	return err
}

func (p plainPort) Release() { p.Close() }

func (p plainPort) Number() uint16 { return p.LocalAddr().(*net.UDPAddr).AddrPort().Port() }

func (plainPort) Overflows() uint64 { return 0 } // the system does not say

var stampSpace = unix.CmsgSpace(int(unsafe.Sizeof(unix.Timeval{})))

// waitedUntil reads the kernel's note of when a packet came, which is the only control message asked for.
func waitedUntil(now time.Time, control []byte) time.Duration {
	if len(control) < unix.CmsgLen(int(unsafe.Sizeof(unix.Timeval{}))) {
		return 0
	}
	came := (*unix.Timeval)(unsafe.Pointer(&control[unix.CmsgLen(0)]))
	return time.Duration(max(now.UnixNano()-came.Nano(), 0))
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
