//go:build !linux

package bundle

import (
	"errors"
	"net"
)

type loopback struct{}

func openLoopback(uint16) (*loopback, error) { return nil, errors.New("a shim needs Linux") }

func (*loopback) close()                         {}
func (*loopback) write(uint32, []byte)           {}
func (*loopback) flush()                         {}
func (*loopback) read(func(uint32, []byte) bool) {}

func enlarge(conn *net.UDPConn) {
	_, _ = conn.SetReadBuffer(socketBuffer), conn.SetWriteBuffer(socketBuffer)
}
