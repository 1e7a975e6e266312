package transport

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// answerLife lets the connections that start a call share one look-up.
	answerLife = 5 * time.Second
	// lookupLimit is for one that outlives its dial, so that even a slow answer serves the next.
	lookupLimit = 20 * time.Second
	// serverLimit is how long one network waits for a name server before it asks again. It allows for a satellite's round trip, and a queue.
	serverLimit = 2 * time.Second
	// maxServers is as many as resolv.conf can name.
	maxServers = 3
	// maxAddresses keeps a name with many from opening as many connections.
	maxAddresses = 8
)

// Names looks up host names, and keeps the addresses that last worked. Those are safe to try whatever
// has become of them, since every server must show the cluster's certificate. The zero value knows none.
type Names struct {
	mu      sync.Mutex
	good    map[string][]netip.Addr
	lookups map[question]*lookup
	// prefixes are those of NAT64, by network.
	prefixes map[string]netip.Prefix
	closed   bool
}

// A question is asked by one network of one of the name servers, or with no network by the system.
type question struct {
	host, network string
	server        int
}

// A lookup's outcome is set, under the lock, before done is closed.
type lookup struct {
	done   chan struct{}
	cancel context.CancelFunc
	at     time.Time
	addrs  []netip.Addr
	err    error
}

// Close ends the look-ups, which would otherwise go on handing sockets to an application that has finished with them.
func (n *Names) Close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.closed = true
	for _, l := range n.lookups {
		l.cancel()
	}
}

// Good returns the addresses that each name had when it last led to the cluster.
func (n *Names) Good() map[string][]netip.Addr {
	n.mu.Lock()
	defer n.mu.Unlock()
	return maps.Clone(n.good)
}

// SetGood says that a name's addresses have worked.
func (n *Names) SetGood(host string, addrs []netip.Addr) {
	n.mu.Lock()
	defer n.mu.Unlock()
	put(&n.good, host, addrs)
}

func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

// known never waits. It returns the host's last good addresses, or else what the system last said, if anything.
func (n *Names) known(host string) []netip.Addr {
	if literal, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{literal.Unmap()}
	}
	good, answer := n.recall(host)
	if len(good) > 0 {
		return good
	}
	return answer
}

func (n *Names) recall(host string) (good, answer []netip.Addr) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if l := n.lookups[question{host: host}]; l != nil {
		answer = l.addrs
	}
	return n.good[host], answer
}

// await gives the system a head start to find any of some servers, unless one is known. Which interface is the first choice depends on it.
func (a *Access) await(ctx context.Context, servers ...string) {
	ctx, cancel := context.WithTimeout(ctx, HeadStart)
	defer cancel()
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, server := range servers {
		host, _ := split(server)
		if len(a.Names.known(host)) > 0 {
			cancel()
			return
		}
		asking.Go(func() {
			if _, err := a.lookUp(ctx, host); err == nil {
				cancel()
			}
		})
	}
}

// A resolver is as [net.Resolver.LookupNetIP].
type resolver func(ctx context.Context, network, host string) ([]netip.Addr, error)

// ask shares a look-up that is under way, or has just succeeded.
func (n *Names) ask(ctx context.Context, q question, by resolver) ([]netip.Addr, error) {
	n.mu.Lock()
	if n.closed {
		n.mu.Unlock()
		return nil, net.ErrClosed
	}
	l := n.lookups[q]
	if l == nil || l.spent() {
		looking, cancel := context.WithTimeout(context.Background(), lookupLimit)
		l = &lookup{done: make(chan struct{}), cancel: cancel}
		put(&n.lookups, q, l)
		go n.look(looking, l, q.host, by)
	}
	n.mu.Unlock()
	select {
	case <-l.done:
		return l.addrs, l.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *lookup) spent() bool { return l.err != nil || !l.at.IsZero() && time.Since(l.at) > answerLife }

func (n *Names) look(ctx context.Context, l *lookup, host string, by resolver) {
	defer l.cancel()
	found, err := by(ctx, "ip", host)
	found = slices.DeleteFunc(slices.Clone(found), func(a netip.Addr) bool { return a.Unmap().IsUnspecified() })
	if err == nil && len(found) == 0 {
		err = &net.DNSError{Err: "the name server withholds its address", Name: host, IsNotFound: true}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, a := range alternate(found) {
		l.addrs = append(l.addrs, a.Unmap())
	}
	l.at, l.addrs, l.err = time.Now(), slices.Clip(l.addrs[:min(len(l.addrs), maxAddresses)]), err
	close(l.done)
}

// lookUp asks every name server at once, by this interface alone. The system asks one after
// another by its default route, which may be up and yet carry nothing.
func (i Interface) lookUp(ctx context.Context, host string) ([]netip.Addr, error) {
	ways, ask := i.asker(host)
	return firstAnswer(ctx, ways, ask)
}

// An asker asks a question in the nth of some ways.
type asker func(ctx context.Context, n int) ([]netip.Addr, error)

// asker has a way for each name server.
func (i Interface) asker(host string) (ways int, _ asker) {
	servers := i.nameServers()
	return max(len(servers), maxServers), func(ctx context.Context, n int) ([]netip.Addr, error) {
		return i.access.Names.ask(ctx, question{host, i.Name, n}, i.resolver(servers, n).LookupNetIP)
	}
}

// firstAnswer asks in so many ways at once.
func firstAnswer(ctx context.Context, ways int, ask asker) ([]netip.Addr, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, errs := make([][]netip.Addr, ways), make([]error, ways)
	var asking sync.WaitGroup
	for n := range ways {
		asking.Go(func() {
			if answers[n], errs[n] = ask(ctx, n); errs[n] == nil {
				cancel()
			}
		})
	}
	asking.Wait()
	first := max(slices.Index(errs, nil), 0)
	return answers[first], errs[first]
}

// resolver speaks only to the network's nth name server. With none given, package net reads the system's, and offers them in turn.
func (i Interface) resolver(servers []netip.AddrPort, n int) *net.Resolver {
	var mu sync.Mutex
	supplied := len(servers) > 0
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, offered string) (net.Conn, error) {
		to, _ := netip.ParseAddrPort(offered)
		mu.Lock()
		if !supplied && !slices.Contains(servers, to) {
			servers = append(servers, to)
		}
		known := servers
		mu.Unlock()
		if n >= len(known) || ctx.Err() != nil || i.RelayedOnly {
			return nil, errNoWay
		}
		conn, err := i.dialer(network, known[n].Addr(), i.bind).DialContext(ctx, network, known[n].String())
		if err == nil {
			time.AfterFunc(serverLimit, func() { conn.Close() })
		}
		return conn, err
	}}
}
