// Package unqueued keeps what TCP cannot send yet out of the kernel. A connection that is recovering from a loss may
// send nothing for a second. What it has been given by then can neither be dropped nor go by another.
package unqueued

import "net"

// A Conn is a connection with a limit on what the kernel holds unsent.
type Conn struct {
	*net.TCPConn
	none bool
}

// Limit sets it, where the system can. At 0, a Write returns only once all of it has been sent. No Write may be under way.
func (c *Conn) Limit(bytes int) {
	if raw, err := c.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { c.none = mark(fd, max(bytes, 1)) && bytes == 0 })
	}
}

func (c *Conn) Write(b []byte) (int, error) {
	n, err := c.TCPConn.Write(b)
	if err != nil || !c.none {
		return n, err
	}
	raw, err := c.SyscallConn()
	if err != nil {
		return n, err
	}
	return n, raw.Write(writable)
}
