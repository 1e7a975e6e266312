package cluster

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// leastProgress is more than a connection's pings come to.
	leastProgress = 2 << 10
	// stalledAfter is for an answer that may wait for an election, the bucket and the disk in turn.
	stalledAfter = 20 * time.Second
)

// A progress counts the bytes that have come from the coordinators.
type progress struct{ atomic.Int64 }

func (p *progress) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	return countedConn{conn, p}, nil
}

type countedConn struct {
	net.Conn
	progress *progress
}

func (c countedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.progress.Add(int64(n))
	return n, err
}

// within returns a context that ends once next to nothing has come for some time. So a slow link is waited for, and a hung disk is not.
func (p *progress) within(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for before := p.Load(); wait.For(ctx, patience) && p.Load()-before >= leastProgress; {
			before = p.Load()
		}
		cancel(fmt.Errorf("nothing came for %v: %w", patience, context.DeadlineExceeded))
	}()
	return ctx, func() { cancel(nil) }
}
