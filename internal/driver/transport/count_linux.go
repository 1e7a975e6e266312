package transport

import (
	"net"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/endpoint/usage"
)

// carried returns a connection's bytes so far, with its handshake, acknowledgements and resends.
func carried(conn *net.TCPConn) (all usage.Bytes, known bool) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return all, false
	}
	far, _ := conn.RemoteAddr().(*net.TCPAddr)
	header := usage.SegmentSize(far.AddrPort().Addr().Unmap().Is6())
	raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if known = err == nil && info.Bytes_sent > 0; known { // which Linux has counted since 4.19
			all.SentBytes = int64(info.Bytes_sent) + header*int64(info.Segs_out)
			all.ReceivedBytes = int64(info.Bytes_received) + header*int64(info.Segs_in)
		}
	})
	return all, known
}
