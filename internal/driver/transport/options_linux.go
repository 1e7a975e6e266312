package transport

import "golang.org/x/sys/unix"

// bindToDevice needs no privilege since Linux 5.7.
func bindToDevice(fd uintptr, i Interface) { unix.BindToDevice(int(fd), i.Name) }

func limitUnsent(fd uintptr) {
	unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
}

func limitSegments(fd uintptr) {
	unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, smallSegment)
}
