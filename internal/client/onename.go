package client

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"net/http/httptrace"
	"net/netip"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/sys/redial"
)

// One name may stand for all the coordinators. Its first address takes every connection, even while that one is cut off
// from the others. So one that says that it is unavailable, or that its Welcome is partial, is left for an address that has not lately said so.

const (
	// shunFor keeps a cluster that is unavailable everywhere from being sent a new handshake with each request.
	shunFor = time.Minute
	// detourPatience allows for one lost SYN. After it the name is dialled as ever.
	detourPatience = 2 * time.Second
	// mostDetours is for one request, in a cluster of five.
	mostDetours = 4
)

// A shunned connection is from a Dialer that looks up names for itself.
type shunned interface {
	// Shun has the next dial prefer another address, and reports whether there is one that it has not lately shunned.
	Shun() bool
}

// detours do the same for any other Dialer.
type detours struct {
	mu      sync.Mutex
	to      map[string]string // by the name's host:port
	shunned map[string]time.Time
}

// isUnavailable is false for a coordinator that is only busy, whose crowd would make the next one so too.
func isUnavailable(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Reason == "unavailable"
}

// noting returns a context whose request says which connection it takes.
func noting(ctx context.Context, used *net.Conn) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { *used = got.Conn }})
}

// leave closes a connection to addr, if its name has another address that is worth a try.
func (c *Client) leave(ctx context.Context, addr string, used net.Conn) bool {
	secured, ok := used.(*tls.Conn)
	if _, err := netip.ParseAddrPort(addr); !ok || err == nil {
		return false
	}
	conn := secured.NetConn().(mortalConn)
	shun := func() bool { return c.detours.shun(ctx, addr, conn.RemoteAddr().String()) }
	if own, ok := conn.Conn.(shunned); ok {
		shun = own.Shun
	}
	if !shun() {
		return false
	}
	c.Close()
	conn.Close()
	return true
}

func (d *detours) shun(ctx context.Context, addr, farEnd string) (hasOther bool) {
	d.mu.Lock()
	maps.DeleteFunc(d.shunned, func(_ string, at time.Time) bool { return time.Since(at) > shunFor })
	_, again := d.shunned[farEnd]
	if !again {
		d.shunned[farEnd] = time.Now()
	}
	others := d.to[addr] != "" // with none, a look-up for each refusal would find nothing new
	d.mu.Unlock()
	if again && !others {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, detourPatience)
	defer cancel()
	all := redial.Addresses(ctx, net.DefaultResolver, addr)
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, other := range all {
		if _, tried := d.shunned[other.String()]; !tried && len(all) > 1 {
			d.to[addr] = other.String()
			return true
		}
	}
	delete(d.to, addr)
	return false
}

// dial takes a name's detour while that answers, and is still one of its addresses.
func (d *detours) dial(ctx context.Context, dial Dialer, network, addr string) (net.Conn, error) {
	d.mu.Lock()
	to := d.to[addr]
	d.mu.Unlock()
	if to != "" {
		trying, cancel := context.WithTimeout(ctx, detourPatience)
		defer cancel()
		if !redial.Moved(trying, net.DefaultResolver, addr, to) {
			if conn, err := dial(trying, network, to); err == nil {
				return conn, nil
			}
		}
		d.mu.Lock()
		d.shunned[to] = time.Now()
		d.mu.Unlock()
	}
	return dial(ctx, network, addr)
}
