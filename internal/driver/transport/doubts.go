package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/auth"
)

// A Wi-Fi's sign-in page, a broken proxy, or a stranger at a server's old address takes a connection sooner than the
// server can, and would win every race. So a way whose last handshake failed, or is overdue, yields to any other.

const (
	// doubtFor lets any other way connect first. It still leaves this one, for when the user has signed in.
	doubtFor = 2 * time.Second
	// overdue is a handshake over a satellite, with time to spare.
	overdue = time.Second
	// grudge is how long a way is doubted.
	grudge = time.Minute
)

// The outcomes of a Step that has made a connection, but not reached the cluster.
var (
	ErrImpostor   = errors.New("something else than the cluster answers")
	ErrUnanswered = errors.New("it connects, but the cluster has not answered")
)

// A conn is a TCP connection that has yet to show who is at its other end.
type conn struct {
	*net.TCPConn
	by   Interface
	to   netip.Addr
	step Step
	// host, if it was dialled by name, has these addresses.
	host  string
	addrs []netip.Addr
	// made is when it was, and doubted when its way had last failed by then, if it had.
	made, doubted time.Time
	greeted       sync.Once
	// secured is set once a lane has done its handshake.
	secured *tls.Conn
}

// leadsBy says which step the connection is the outcome of.
func (c *conn) leadsBy(s Step) *conn {
	s.Network = c.by.Name
	c.step, c.made, c.doubted = s, time.Now(), c.by.access.doubts.since(s)
	return c
}

// Write takes its first call for the start of the TLS handshake.
func (c *conn) Write(b []byte) (int, error) {
	c.greeted.Do(func() { c.by.access.doubts.expect(c.step) })
	return c.guard(c.TCPConn).Write(b)
}

// guard returns what to write to in place of the connection, or of a wrapper of it.
func (c *conn) guard(inner net.Conn) net.Conn { return routedConn{inner, c.by, c.to} }

// Handshook takes the outcome of the TLS handshake.
func (c *conn) Handshook(err error) {
	a, ended := c.by.access, c.by.try(c.step)
	switch {
	case err == nil:
		ended(nil)
		if a.doubts.set(c.step, time.Time{}); c.host != "" {
			a.Names.SetGood(c.host, c.addrs)
		}
	case errors.Is(err, context.Canceled), errors.Is(err, net.ErrClosed): // we gave it up
		if a.doubts.since(c.step).IsZero() {
			a.doubts.set(c.step, time.Time{})
		}
	case errors.Is(err, auth.ErrForeign), errors.As(err, new(tls.RecordHeaderError)):
		ended(ErrImpostor)
		a.doubts.set(c.step, time.Now())
	default:
		ended(fmt.Errorf("%w: %v", ErrUnanswered, err))
		a.doubts.set(c.step, time.Now())
	}
}

// Shun is for a coordinator that cannot serve. It reports whether its name has another address in that family that is worth a try.
func (c *conn) Shun() bool {
	if c.step.How != TCP {
		return false // the proxy chooses
	}
	doubts, port := &c.by.access.doubts, netip.MustParseAddrPort(c.step.To).Port()
	hasOther := slices.ContainsFunc(c.addrs, func(a netip.Addr) bool {
		other := Step{Network: c.step.Network, How: TCP, To: netip.AddrPortFrom(a, port).String()}
		isOther := a != c.to && a.Is4() == c.to.Is4()
		return isOther && doubts.since(other).IsZero() && doubts.mayTry(other)
	})
	if hasOther {
		doubts.set(c.step, time.Now())
	}
	return hasOther
}

// doubts has when each step last failed to lead to the cluster, or will have if its handshake goes unanswered.
type doubts struct {
	mu     sync.Mutex
	failed map[Step]time.Time
	// left has when a coordinator was last left for the sake of each step.
	left map[Step]time.Time
}

// mayTry says yes once in a grudge, so that a way that is dead is no reason to leave again and again.
func (all *doubts) mayTry(s Step) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	maps.DeleteFunc(all.left, func(_ Step, at time.Time) bool { return time.Since(at) > grudge })
	_, tried := all.left[s]
	if !tried {
		put(&all.left, s, time.Now())
	}
	return !tried
}

func (all *doubts) set(s Step, failed time.Time) {
	all.mu.Lock()
	defer all.mu.Unlock()
	put(&all.failed, s, failed)
	maps.DeleteFunc(all.failed, func(_ Step, at time.Time) bool { return time.Since(at) > grudge })
}

// expect notes that a handshake has begun.
func (all *doubts) expect(s Step) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if time.Since(all.failed[s]) > grudge {
		put(&all.failed, s, time.Now().Add(overdue))
	}
}

// since is zero for a step that is not in doubt.
func (all *doubts) since(s Step) time.Time {
	all.mu.Lock()
	defer all.mu.Unlock()
	if ago := time.Since(all.failed[s]); ago < 0 || ago > grudge {
		return time.Time{}
	}
	return all.failed[s]
}
