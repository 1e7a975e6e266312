package transport

import (
	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/endpoint/usage"
)

// systemCount includes the handshake, acknowledgements and resends.
func systemCount(fd uintptr, header int64) (all usage.TCP, known bool) {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if known = err == nil && info.Bytes_sent > 0; known { // which Linux has counted since 4.19
		all.SentBytes = int64(info.Bytes_sent) + header*int64(info.Segs_out)
		all.ReceivedBytes = int64(info.Bytes_received) + header*int64(info.Segs_in)
	}
	return all, known
}
