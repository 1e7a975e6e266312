package client

import (
	"context"
	"net"
	"net/http/httptrace"
	"sync"
	"sync/atomic"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// A Greeting is one connection to one coordinator, for a party's Hellos. Call its methods one at a time.
// None of them waits: each calls back from a goroutine of its own.
type Greeting struct {
	addr    string
	dial    Dialer
	pin     auth.Pin
	client  *Client // nil until the first Hello, which most never carry
	running *sync.WaitGroup
	ctx     context.Context
	cancel  context.CancelFunc
	// early will bring what Dial has opened, or be closed. Whoever swaps it out owns that.
	early atomic.Pointer[chan net.Conn]
	// last is closed once the last request has its connection. Before that, the next would open another.
	last chan struct{}
}

// NewGreeting opens nothing yet. running counts its goroutines.
func NewGreeting(ctx context.Context, running *sync.WaitGroup, pin auth.Pin, addr string, dial Dialer) *Greeting {
	g := &Greeting{addr: addr, dial: dial, pin: pin, running: running}
	g.ctx, g.cancel = context.WithCancel(ctx)
	return g
}

// Dial opens the connection as far as TCP.
func (g *Greeting) Dial(done func(error)) {
	early := make(chan net.Conn, 1)
	g.early.Store(&early)
	g.running.Go(func() {
		tcp, err := g.dial(g.ctx, "tcp", g.addr)
		if err == nil {
			early <- tcp
		}
		close(early)
		done(err)
	})
}

// open is the client's Dialer.
func (g *Greeting) open(ctx context.Context, network, addr string) (net.Conn, error) {
	if early := g.early.Swap(nil); early != nil {
		select {
		case tcp := <-*early:
			if tcp != nil {
				return tcp, nil
			}
		case <-ctx.Done():
			go discard(early)
		}
	}
	return g.dial(ctx, network, addr)
}

func discard(early *chan net.Conn) {
	if early != nil {
		for tcp := range *early {
			tcp.Close()
		}
	}
}

// Hello says h, whatever others are under way. The first gives the handshake its Purpose.
func (g *Greeting) Hello(token string, h meet.Hello, hedge bool, done func(meet.Welcome, error)) {
	if g.client == nil {
		config := g.pin.ClientTLS(auth.Coordinator)
		config.NextProtos = []string{g.pin.Protocol()} // or a cluster with new keys could not tell the party that it is out
		g.client = newClient(purposeFor(h, hedge).offeredIn(config), g.open)
	}
	before, this := g.last, make(chan struct{})
	g.last = this
	g.running.Go(func() {
		if before != nil {
			<-before
		}
		connected := sync.OnceFunc(func() { close(this) })
		ctx := httptrace.WithClientTrace(g.ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected() }})
		w, err := g.client.Hello(ctx, g.addr, token, h)
		connected()
		done(w, err)
	})
}

// Closed reports whether Close has been called, or the context has ended.
func (g *Greeting) Closed() bool { return g.ctx.Err() != nil }

// Close fails the requests that are under way.
func (g *Greeting) Close() {
	g.cancel()
	used := g.client
	g.running.Go(func() {
		if used != nil {
			used.End()
		}
		discard(g.early.Swap(nil))
	})
}
