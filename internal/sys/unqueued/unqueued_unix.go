//go:build linux || darwin

package unqueued

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// mark makes a socket count as writable only while it holds fewer bytes unsent.
func mark(fd uintptr, bytes int) bool {
	if runtime.GOOS == "darwin" { // there the mark governs only wake-ups, not writes
		unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF, 64<<10) // 2.5 Mbit/s for 200 ms
	}
	return unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) == nil
}

// writable also has the kernel wake Go's poller once it is, if it is not yet. An error is left for the next write to meet.
func writable(fd uintptr) bool {
	n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
	return n > 0 || err != nil
}
