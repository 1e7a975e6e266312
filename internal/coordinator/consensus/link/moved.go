package link

import (
	"context"
	"net"
	"time"

	"github.com/harborline/harborline/internal/sys/redial"
)

// A link's connections are dear over a long way, and must outlast the name servers. So they are closed not by age, but only once their name has moved.

// A destination is a name's host:port, and the address that it led to.
type destination struct{ name, farEnd string }

// A namedConn is known to its Dialer until it is closed.
type namedConn struct {
	net.Conn
	dialer *Dialer
	to     destination
}

func (c *namedConn) Close() error {
	c.dialer.mu.Lock()
	delete(c.dialer.open[c.to], c)
	c.dialer.mu.Unlock()
	return c.Conn.Close()
}

func (d *Dialer) follow(name string, conn net.Conn) net.Conn {
	c := &namedConn{conn, d, destination{name, conn.RemoteAddr().String()}}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.open[c.to] == nil {
		d.open[c.to] = map[*namedConn]bool{}
		time.AfterFunc(redial.Every, func() { d.check(c.to) })
	}
	d.open[c.to][c] = true
	return c
}

// check goes on for as long as a destination has connections.
func (d *Dialer) check(to destination) {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	moved := redial.Moved(ctx, d.Resolver, to.name, to.farEnd)
	d.mu.Lock()
	defer d.mu.Unlock()
	if !moved && len(d.open[to]) > 0 {
		time.AfterFunc(redial.Every, func() { d.check(to) })
		return
	}
	for c := range d.open[to] {
		c.Conn.Close()
	}
	delete(d.open, to)
}
