package server

import (
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/relay"
)

// inRecovery is TCP_CA_Recovery. The only later state is TCP_CA_Loss.
const inRecovery = 3

// strandOf asks the kernel about a connection. It knows nothing of one that is closed.
func strandOf(conn *net.TCPConn) (s relay.Strand) {
	if raw, err := conn.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			s.Unacknowledged, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				s.Trip = time.Duration(info.Rtt) * time.Microsecond
				s.Resending, s.TimedOut = info.Ca_state >= inRecovery, info.Retransmits > 0
			}
		})
	}
	return s
}

// enlargeBuffers asks for socketBuffer each way. With CAP_NET_ADMIN it gets that whatever the system's limit.
func enlargeBuffers(fd uintptr) {
	for _, name := range []int{unix.SO_RCVBUF, unix.SO_SNDBUF, unix.SO_RCVBUFFORCE, unix.SO_SNDBUFFORCE} {
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, name, socketBuffer)
	}
}

// socketDrops counts the packets that a socket has had no room for.
func socketDrops(fd uintptr) uint64 {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return uint64(info[unix.SK_MEMINFO_DROPS])
}
