package transport

import (
	"unsafe"

	"golang.org/x/sys/windows"

	"github.com/harborline/harborline/internal/endpoint/usage"
)

// sioTCPInfo is SIO_TCP_INFO, which Windows 10 has had since version 1703.
const sioTCPInfo = windows.IOC_INOUT | windows.IOC_VENDOR | 39

// tcpInfo is the 88 bytes of TCP_INFO_v0.
type tcpInfo struct {
	_            uint32
	mss          uint32
	_            [7]uint64 // from ConnectionTimeMs to BytesIn
	_            uint32
	bytesRetrans uint32
	_            [4]uint32
}

// systemCount gives only the resends, since Windows does not count segments. It takes them to have been full ones.
func systemCount(fd uintptr, header int64) (all usage.TCP, known bool) {
	var version, filled uint32
	var info tcpInfo
	err := windows.WSAIoctl(windows.Handle(fd), sioTCPInfo, (*byte)(unsafe.Pointer(&version)), uint32(unsafe.Sizeof(version)),
		(*byte)(unsafe.Pointer(&info)), uint32(unsafe.Sizeof(info)), &filled, nil, 0)
	if err != nil || info.mss == 0 {
		return all, false
	}
	return usage.TCP{ResentBytes: int64(info.bytesRetrans) + header*int64(info.bytesRetrans/info.mss)}, true
}
