package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/harborline/harborline/internal/sys/wait"
)

// smallSegment is TCP's own default, which every path must carry. A queue that others keep full
// can have room for a packet that small when it never has any for a large one: see journal/jammed-reports.md.
const smallSegment = 536

type control = func(network, addr string, c syscall.RawConn) error

// A manner is how a server's connections are made.
type manner struct {
	control control
	// shake, if set, does a connection's handshake. A way that is in doubt then proves itself at once, and waits for no other.
	shake func(context.Context, *conn) error
}

// made is the last thing that an attempt does.
func (m manner) made(ctx context.Context, c *conn) (*conn, error) {
	if m.shake == nil || c.doubted.IsZero() {
		return c, nil
	}
	if err := m.shake(ctx, c); err != nil {
		c.Close()
		return nil, err
	}
	c.doubted = time.Time{}
	return c, nil
}

// Dial opens a TCP connection to a coordinator that leaves by this interface. Both ends keep to small segments.
func (i Interface) Dial(ctx context.Context, _, addr string) (net.Conn, error) {
	return orNil(i.dial(ctx, addr))
}

func orNil(c *conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return c, nil
}

func (i Interface) dial(ctx context.Context, addr string) (*conn, error) {
	return i.connect(ctx, addr, nil, manner{control: func(network, addr string, c syscall.RawConn) error {
		return errors.Join(i.bind(network, addr, c), c.Control(limitSegments))
	}})
}

// DialUDP opens a socket that speaks only to one coordinator, by this interface. Each try takes the next of the ways there.
func (i Interface) DialUDP(ctx context.Context, addr string, try int) (net.Conn, error) {
	host, port := split(addr)
	asking, cancel := context.WithTimeout(ctx, serverLimit)
	defer cancel()
	addrs, err := i.access.lookUp(asking, host)
	if err != nil {
		addrs = i.access.Names.known(host)
	}
	ways := i.ways(addrs)
	if len(ways) == 0 {
		return nil, errNoWay
	}
	way := ways[try%len(ways)]
	made, err := i.dialer("udp", way, i.bind).DialContext(ctx, "udp", netip.AddrPortFrom(way, port).String())
	if err != nil {
		return nil, err
	}
	return routedConn{made, i, way}, nil
}

// connect goes by the proxy, if there is one, and also straight. A laptop's proxy is often on a network that it has left.
// Besides are a server's other addresses, if it has no name.
func (i Interface) connect(ctx context.Context, addr string, besides []netip.Addr, m manner) (*conn, error) {
	return race(ctx,
		func(ctx context.Context) (*conn, error) { return i.tunnel(ctx, addr, m) },
		func(ctx context.Context) (*conn, error) { return i.direct(ctx, addr, besides, m) })
}

// direct races what the system says of a name, the addresses that last worked, and what this network says.
func (i Interface) direct(ctx context.Context, addr string, besides []netip.Addr, m manner) (*conn, error) {
	host, port := split(addr)
	d := dialling{Interface: i, port: port, manner: m}
	if literal, err := netip.ParseAddr(host); err == nil {
		return d.any(ctx, append([]netip.Addr{literal.Unmap()}, besides...))
	}
	names := &i.access.Names
	by := func(find func(context.Context) ([]netip.Addr, error)) attempt {
		return func(ctx context.Context) (*conn, error) {
			addrs, err := find(ctx)
			if err != nil {
				return nil, err
			}
			made, err := d.any(ctx, addrs)
			if err == nil {
				made.host, made.addrs = host, addrs
			}
			return made, err
		}
	}
	return race(ctx,
		by(func(ctx context.Context) ([]netip.Addr, error) {
			ended := i.try(Step{How: LookUp, To: host})
			addrs, err := i.access.lookUp(ctx, host)
			return addrs, ended(err)
		}),
		by(func(ctx context.Context) ([]netip.Addr, error) {
			good, answer := names.recall(host)
			if len(good) > 0 && len(answer) > 0 && !slices.Contains(answer, good[0]) {
				wait.For(ctx, doubtFor) // it has probably moved
			}
			return good, nil
		}),
		by(func(ctx context.Context) ([]netip.Addr, error) {
			addrs, err := i.lookUp(ctx, host)
			if err == nil {
				i.try(Step{How: LookUp, To: host})(nil)
			}
			return addrs, err
		}))
}

// A dialling tries each of a server's addresses once, however many sources name it.
type dialling struct {
	Interface
	manner
	port  uint16
	begun sync.Map
}

func (d *dialling) any(ctx context.Context, addrs []netip.Addr) (*conn, error) {
	if allLocal(addrs) || len(addrs) == 0 || slices.ContainsFunc(addrs, netip.Addr.Is6) {
		return race(ctx, d.attempts(addrs)...)
	}
	translated := func(ctx context.Context) (*conn, error) {
		if !d.routesIPv6() {
			return nil, errNoWay
		}
		d.findNAT64(ctx)
		return race(ctx, d.attempts(addrs)...)
	}
	if d.Addr.Is6() {
		return translated(ctx)
	}
	return race(ctx, append(d.attempts(addrs), translated)...) // our IPv4 address may lead nowhere
}

func (d *dialling) attempts(addrs []netip.Addr) (attempts []attempt) {
	for _, a := range d.ways(addrs) {
		ours := sync.OnceValue(func() bool {
			_, anothers := d.begun.LoadOrStore(a, true)
			return !anothers
		})
		attempts = append(attempts, func(ctx context.Context) (*conn, error) {
			if !ours() {
				return nil, errNoWay
			}
			step := Step{How: TCP, To: netip.AddrPortFrom(a, d.port).String()}
			ended := d.try(step)
			d.seek(a)
			made, err := d.dialer("tcp", a, d.control).DialContext(ctx, "tcp", step.To)
			if err != nil {
				return nil, ended(err)
			}
			ended(ErrUnanswered)
			return d.made(ctx, (&conn{TCPConn: made.(*net.TCPConn), by: d.Interface, to: a}).leadsBy(step))
		})
	}
	return attempts
}

// dialer leaves by this interface, unless it is for a proxy or a name server on this machine.
func (i Interface) dialer(network string, to netip.Addr, c control) *net.Dialer {
	if to.IsLoopback() && !i.Addr.IsLoopback() {
		return new(net.Dialer)
	}
	if !i.mayReach(to) {
		c = func(string, string, syscall.RawConn) error { return ErrRuledOut }
	}
	d, from := &net.Dialer{Control: c}, netip.AddrPortFrom(i.Addr, 0)
	switch {
	case to.Is4() != i.Addr.Is4(): // the system picks the address
	case strings.HasPrefix(network, "udp"):
		d.LocalAddr = net.UDPAddrFromAddrPort(from)
	default:
		d.LocalAddr = net.TCPAddrFromAddrPort(from)
	}
	return d
}
