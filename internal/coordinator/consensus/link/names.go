package link

import (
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
}

// NewDialer takes a file that cannot be read for empty, since names can be looked up again.
func NewDialer(path string) *Dialer {
	d := &Dialer{Dialer: net.Dialer{Timeout: Timeout}, path: path}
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
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var byAddress net.Conn
	var trying sync.WaitGroup
	trying.Go(func() {
		if last == "" || !wait.For(ctx, headStart) {
			return
		}
		if byAddress, _ = d.Dialer.DialContext(ctx, network, last); byAddress != nil {
			stop()
		}
	})
	byName, err := d.Dialer.DialContext(ctx, network, addr)
	if err == nil {
		stop()
	}
	if trying.Wait(); byAddress != nil && err != nil {
		return byAddress, nil
	} else if byAddress != nil {
		byAddress.Close()
	}
	if err == nil && byName.RemoteAddr().String() != last {
		d.keep(addr, byName.RemoteAddr().String())
	}
	return byName, err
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
