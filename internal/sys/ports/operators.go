package ports

import (
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/sys/ration"
)

// operatorConnections is ample for scrapers, probes and pages, and little beside the files that a node keeps for itself.
const operatorConnections = 128

// ForOperators bounds the connections of a metrics port. A further one closes the oldest of the address that has most, so none can keep a probe out.
func ForOperators(l net.Listener) net.Listener { return &bounded{Listener: l, born: time.Now()} }

type bounded struct {
	net.Listener
	born time.Time
	mu   sync.Mutex
	room ration.Room[*counted]
}

func (b *bounded) Accept() (net.Conn, error) {
	conn, err := b.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &counted{conn, b}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.room.Add(time.Since(b.born), conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(), c)
	if b.room.Len() > operatorConnections {
		first, _, _ := b.room.First()
		b.room.Remove(first)
		first.Conn.Close()
	}
	return c, nil
}

type counted struct {
	net.Conn
	by *bounded
}

func (c *counted) Close() error {
	c.by.mu.Lock()
	c.by.room.Remove(c)
	c.by.mu.Unlock()
	return c.Conn.Close()
}

// FromThisMachine reports whether a request has crossed no network.
func FromThisMachine(r *http.Request) bool {
	remote, err := netip.ParseAddrPort(r.RemoteAddr)
	local, ok := r.Context().Value(http.LocalAddrContextKey).(interface{ AddrPort() netip.AddrPort })
	return err == nil && (remote.Addr().IsLoopback() || ok && local.AddrPort().Addr().Unmap() == remote.Addr())
}
