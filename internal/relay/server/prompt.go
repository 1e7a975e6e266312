package server

import "github.com/harborline/harborline/internal/sys/unqueued"

// A promptConn acknowledges at once what it reads. A proxy that uses Nagle's algorithm holds the next packet until then.
// Other connections are spared the system call and the packets: see journal/nagle-and-bbr.md.
type promptConn struct{ *unqueued.Conn }

func (c promptConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if raw, err := c.SyscallConn(); err == nil {
		raw.Control(acknowledge)
	}
	return n, err
}
