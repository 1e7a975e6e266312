package server

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// unacknowledged returns the bytes that a connection has taken and has yet to deliver, or 0 once it is closed.
func unacknowledged(conn *net.TCPConn) (bytes int) {
	if raw, err := conn.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	}
	return bytes
}

// leastTrip returns a connection's shortest round trip of the last few minutes.
func leastTrip(conn *net.TCPConn) (trip time.Duration) {
	if raw, err := conn.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				trip = time.Duration(info.Min_rtt) * time.Microsecond
			}
		})
	}
	return trip
}
