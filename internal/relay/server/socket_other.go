//go:build !linux

package server

import (
	"net"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/relay"
)

// strandOf does not ask the kernel here, so no media is held back.
func strandOf(*net.TCPConn) relay.Strand { return relay.Strand{} }

// enlargeBuffers asks for socketBuffer each way.
func enlargeBuffers(fd uintptr) {
	for _, name := range []int{unix.SO_RCVBUF, unix.SO_SNDBUF} {
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, name, socketBuffer)
	}
}

func socketDrops(uintptr) uint64 { return 0 } // the system does not say
