package transport

import "golang.org/x/sys/unix"

// bindToDevice needs no privilege since Linux 5.7.
func bindToDevice(fd uintptr, _ bool, i Interface) { unix.BindToDevice(int(fd), i.Name) }

func limitSegments(fd uintptr) {
	unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, smallSegment)
}
