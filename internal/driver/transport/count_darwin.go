package transport

import (
	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/endpoint/usage"
)

// systemCount gives only the resends, since Apple's count of the segments sent is of those with data.
func systemCount(fd uintptr, header int64) (all usage.TCP, known bool) {
	info, err := unix.GetsockoptTCPConnectionInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil {
		return all, false
	}
	return usage.TCP{ResentBytes: int64(info.Txretransmitbytes) + header*int64(info.Txretransmitpackets)}, true
}
