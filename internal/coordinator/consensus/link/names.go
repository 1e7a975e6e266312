package link

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/sys/durable"
	"github.com/harborline/harborline/internal/sys/wait"
)

// headStart is how long a peer's name is tried alone, before its last address is too.
const headStart = 250 * time.Millisecond

// A Dialer keeps in a file the address at which each peer's name was last reached, for when no name server answers.
// It is safe for concurrent use.
type Dialer struct {
	net.Dialer
	path string

	// saving is held to write the file, which may hang.
	saving, mu sync.Mutex
	reached    map[string]string
	// open has the connections that were made by a name.
	open map[destination]map[*namedConn]bool
}

// NewDialer takes a file that cannot be read for empty, since names can be looked up again.
func NewDialer(path string) *Dialer {
	d := &Dialer{Dialer: net.Dialer{Timeout: Timeout}, path: path, open: map[destination]map[*namedConn]bool{}}
	if text, _ := os.ReadFile(path); json.Unmarshal(text, &d.reached) != nil || d.reached == nil {
		d.reached = map[string]string{}
	}
	return d
}

// DialContext returns the first connection that is made, by a name or by its last address.
func (d *Dialer) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	if _, err := netip.ParseAddrPort(addr); err == nil {
		return d.Dialer.DialContext(ctx, network, addr)
	}
	d.mu.Lock()
	last := d.reached[addr]
	d.mu.Unlock()
	type result struct {
		conn net.Conn
		err  error
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	results := make(chan result)
	deliver := func(r result) {
		select {
		case results <- r:
		case <-ctx.Done():
			if r.conn != nil {
				r.conn.Close()
			}
		}
	}
	// The name is followed to its end even if the last address is quicker, since that may now be a stranger's.
	go func() {
		conn, err := d.Dialer.DialContext(context.WithoutCancel(ctx), network, addr)
		if err == nil && conn.RemoteAddr().String() != last {
			d.keep(addr, conn.RemoteAddr().String())
		}
		deliver(result{conn, err})
	}()
	go func() {
		var r result
		if last != "" && wait.For(ctx, headStart) {
			r.conn, _ = d.Dialer.DialContext(ctx, network, last)
		}
		deliver(r)
	}()
	var err error
	for range 2 {
		select {
		case r := <-results:
			if r.conn != nil {
				return d.follow(addr, r.conn), nil
			}
			err = cmp.Or(err, r.err)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, err
}

func (d *Dialer) keep(name, addr string) {
	d.mu.Lock()
	d.reached[name] = addr
	d.mu.Unlock()
	d.saving.Lock()
	defer d.saving.Unlock()
	d.mu.Lock()
	reached := maps.Clone(d.reached)
	d.mu.Unlock()
	text, _ := json.Marshal(reached)
	durable.WriteFile(d.path, text) // if that fails, the next start needs a name server
}
