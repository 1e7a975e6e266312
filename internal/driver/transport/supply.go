package transport

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/harborline/harborline/internal/endpoint/blame"
)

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
	// servers are the network's own name servers, if the application has said.
	servers atomic.Pointer[[]netip.AddrPort]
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

// SetNameServers says whom a network that is up asks for names, in place of the system's.
func (s *Supply) SetNameServers(name string, servers []netip.AddrPort) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range s.up {
		if n.name == name {
			n.servers.Store(&servers)
		}
	}
}

func (n *supplied) nameServers() []netip.AddrPort {
	if n == nil || n.servers.Load() == nil {
		return nil
	}
	return *n.servers.Load()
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

// List implements Networks. It asks each network's routes for its address, which an
// application cannot always know: Android hides the IPv4 address of a network that has only IPv6.
func (s *Supply) List(cluster []netip.Addr) (found []Interface) {
	s.mu.Lock()
	up := slices.Clone(s.up)
	s.mu.Unlock()
	for _, n := range up {
		if addr := s.addrOf(n, cluster); addr.IsValid() {
			found = append(found, Interface{Name: n.name, Addr: addr, supplied: n})
		}
	}
	return withinVPN(found, cluster)
}

// withinVPN keeps only a network that is named as a VPN, while the system sends by it. Android lets some VPNs be bypassed.
func withinVPN(found []Interface, cluster []netip.Addr) []Interface {
	vpns := slices.DeleteFunc(slices.Clone(found), func(i Interface) bool { return blame.KindOf(i.Name) != "vpn" })
	if len(vpns) == 0 || len(vpns) == len(found) {
		return found
	}
	system := sourceFor(probes(cluster), nil)
	if slices.ContainsFunc(found, func(i Interface) bool { return i.Addr == system && !slices.Contains(vpns, i) }) {
		return found
	}
	return vpns
}

// addrOf holds no lock while the application's code runs, which may call Up or Down.
func (s *Supply) addrOf(n *supplied, cluster []netip.Addr) netip.Addr {
	s.mu.Lock()
	addr := n.addr
	s.mu.Unlock()
	if !addr.IsValid() || addr.IsLoopback() && !allLocal(cluster) {
		addr = sourceFor(probes(cluster), Interface{supplied: n}.bind)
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
