package transport

import "golang.org/x/sys/unix"

func bindToDevice(fd uintptr, i Interface) {
	if i.Addr.Is4() {
		unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BOUND_IF, i.Index)
	} else {
		unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_BOUND_IF, i.Index)
	}
}

// limitUnsent shrinks the buffer too, because here the mark governs only wake-ups, not writes.
func limitUnsent(fd uintptr) {
	unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
	unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF, 64<<10) // 2.5 Mbit/s for 200 ms
}

func limitSegments(fd uintptr) {
	unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, smallSegment)
}
