package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/sys/wait"
)

// A Wi-Fi's sign-in page, a proxy that opens TLS, or a stranger at a server's old address takes a connection
// sooner than the server can, and would win every race. Only the handshake that follows shows it up.

const (
	// doubtFor lets any other way connect first. It still leaves this one, for when the user has signed in.
	doubtFor = 2 * time.Second
	// grudge is how long a way is doubted.
	grudge = time.Minute
)

// ErrImpostor is the outcome of a Step that led to something else than the cluster.
var ErrImpostor = errors.New("something else than the cluster answers")

// A conn is a TCP connection that has yet to show who is at its other end.
type conn struct {
	*net.TCPConn
	by   Interface
	step Step
	// host, if it was dialled by name, has these addresses.
	host  string
	addrs []netip.Addr
}

// Handshook takes the outcome of the TLS handshake.
func (c *conn) Handshook(err error) {
	a := c.by.access
	if errors.Is(err, auth.ErrForeign) || errors.As(err, new(tls.RecordHeaderError)) {
		c.by.try(c.step)(ErrImpostor)
		a.impostors.set(c.by.Name, c.step, time.Now())
	} else if err == nil {
		a.impostors.set(c.by.Name, c.step, time.Time{})
		if c.host != "" {
			a.Names.SetGood(c.host, c.addrs)
		}
	}
}

// impostors has when each step last led to one.
type impostors struct {
	mu  sync.Mutex
	met map[Step]time.Time
}

func (all *impostors) set(network string, s Step, met time.Time) {
	all.mu.Lock()
	defer all.mu.Unlock()
	s.Network = network
	put(&all.met, s, met)
	maps.DeleteFunc(all.met, func(_ Step, met time.Time) bool { return time.Since(met) > grudge })
}

// hesitate comes before a step.
func (i Interface) hesitate(ctx context.Context, s Step) {
	all := &i.access.impostors
	s.Network = i.Name
	all.mu.Lock()
	met := all.met[s]
	all.mu.Unlock()
	if time.Since(met) < grudge {
		wait.For(ctx, doubtFor)
	}
}
