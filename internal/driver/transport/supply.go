package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Networks says which interfaces a party may use: [AnyOf] the system's, or a [Supply].
type Networks interface {
	// List returns those that might lead to a cluster, the first choice first.
	List(cluster []netip.AddrPort) []Interface
	// Watch calls rescan whenever the list may have changed, until ctx ends.
	Watch(ctx context.Context, rescan func())
	Dial(ctx context.Context, network, addr string) (net.Conn, error)
}

// List implements Networks.
func (names AnyOf) List(cluster []netip.AddrPort) []Interface { return Interfaces(cluster, names) }

// Watch implements Networks.
func (AnyOf) Watch(ctx context.Context, rescan func()) { Watch(ctx, rescan) }

// A Supply is the networks that an application says are up. Its zero value has none.
type Supply struct {
	mu      sync.Mutex
	up      []*supplied
	changed chan struct{} // closed at the next change
}

// A supplied network lasts from one Up until the next Up or Down of its name.
type supplied struct {
	name string
	tie  func(socket uintptr) error
	addr netip.Addr // once it is known; under the Supply's lock
	// overdue counts the calls of tie that were given up on, and have yet to return.
	overdue atomic.Int32
}

// Up adds a network as the last choice, or replaces one in its place.
func (s *Supply) Up(name string, tie func(socket uintptr) error) {
	s.change(func() {
		if i := slices.IndexFunc(s.up, func(n *supplied) bool { return n.name == name }); i >= 0 {
			s.up[i] = &supplied{name: name, tie: tie}
		} else {
			s.up = append(s.up, &supplied{name: name, tie: tie})
		}
	})
}

// Down removes a network.
func (s *Supply) Down(name string) {
	s.change(func() { s.up = slices.DeleteFunc(s.up, func(n *supplied) bool { return n.name == name }) })
}

func (s *Supply) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f(); s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// anywhere stands for a cluster whose names could not be looked up (RFC 5737). Nothing is sent to it.
var anywhere = netip.MustParseAddrPort("192.0.2.1:9")

// List implements Networks. It asks each network's routes for its address, which an
// application cannot always know: Android hides the IPv4 address of a network that has only IPv6.
func (s *Supply) List(cluster []netip.AddrPort) (found []Interface) {
	if len(cluster) == 0 {
		cluster = []netip.AddrPort{anywhere}
	}
	s.mu.Lock()
	up := slices.Clone(s.up)
	s.mu.Unlock()
	for _, n := range up {
		if addr := s.addrOf(n, cluster); addr.IsValid() {
			found = append(found, Interface{Name: n.name, Addr: addr, supplied: n})
		}
	}
	return found
}

// addrOf holds no lock while the application's code runs, which may call Up or Down.
func (s *Supply) addrOf(n *supplied, cluster []netip.AddrPort) netip.Addr {
	s.mu.Lock()
	addr := n.addr
	s.mu.Unlock()
	if !addr.IsValid() {
		addr = sourceFor(cluster, Interface{supplied: n}.bind)
		s.mu.Lock()
		n.addr = addr
		s.mu.Unlock()
	}
	return addr
}

func (n *supplied) bind(c syscall.RawConn) (refused error) {
	err := c.Control(func(fd uintptr) { refused = n.lend(fd) })
	return errors.Join(err, refused)
}

// Watch implements Networks. It also ticks, for a network that had no route when it came up.
func (s *Supply) Watch(ctx context.Context, rescan func()) {
	for tick := time.Tick(rescanEvery); ctx.Err() == nil; {
		s.mu.Lock()
		if s.changed == nil {
			s.changed = make(chan struct{})
		}
		changed := s.changed
		s.mu.Unlock()
		rescan()
		select {
		case <-ctx.Done():
		case <-changed:
		case <-tick:
		}
	}
}

// Dial implements Networks.
func (s *Supply) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	return dialFirst(ctx, s.List(Resolve(ctx, addr)), network, addr)
}
