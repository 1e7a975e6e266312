//go:build !linux

package bundle

import "net"

func enlarge(conn *net.UDPConn) {
	_, _ = conn.SetReadBuffer(socketBuffer), conn.SetWriteBuffer(socketBuffer)
}
