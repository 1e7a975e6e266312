package server

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/relay"
)

// inRecovery is TCP_CA_Recovery. The only later state is TCP_CA_Loss.
const inRecovery = 3

// strandOf asks the kernel about a connection. It knows nothing of one that is closed.
func strandOf(conn rawConn) (s relay.Strand) {
	_ = conn.Control(func(fd uintptr) {
		s.Unacknowledged, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			s.Trip = time.Duration(info.Rtt) * time.Microsecond
			s.Resending, s.TimedOut = info.Ca_state >= inRecovery, info.Retransmits > 0
		}
	})
	return s
}
