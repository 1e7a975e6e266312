package driver

import (
	"context"
	"net"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/endpoint/signalling"
)

// A conn carries the greeter's requests to one coordinator, over one network.
type conn struct {
	*network
	index  int
	client *client.Client
	ctx    context.Context
	cancel context.CancelFunc
	// early will bring what Dial has opened, or be closed. Whoever swaps it out owns that.
	early atomic.Pointer[chan net.Conn]
	// last is closed once the last request has its connection. Before that, the next would open another.
	last latch
}

// Conn implements signalling.Network.
func (n *network) Conn(index int) signalling.Conn {
	c := &conn{network: n, index: index}
	c.ctx, c.cancel = context.WithCancel(n.driver.ctx)
	c.client = client.ForHellos(n.driver.config.Pin, c.open)
	return c
}

func (c *conn) Dial() {
	d, early, began := c.driver, make(chan net.Conn, 1), time.Now()
	c.early.Store(&early)
	d.running.Go(func() {
		tcp, err := c.Interface.Dial(c.ctx, "tcp", d.config.Coordinators[c.index])
		if err == nil {
			early <- tcp
		}
		close(early)
		c.step(func(now time.Duration) {
			if err != nil {
				d.troubled(c.index, err)
			} else {
				d.greeter.Connected(now, c.index, time.Since(began))
			}
		})
	})
}

// open is the client's Dialer.
func (c *conn) open(ctx context.Context, network, addr string) (net.Conn, error) {
	if early := c.early.Swap(nil); early != nil {
		select {
		case tcp := <-*early:
			if tcp != nil {
				return tcp, nil
			}
		case <-ctx.Done():
			go discard(early)
		}
	}
	return c.Interface.Dial(ctx, network, addr)
}

func discard(early *chan net.Conn) {
	if early != nil {
		for tcp := range *early {
			tcp.Close()
		}
	}
}

func (c *conn) Send(r *signalling.Request) {
	d, before, this := c.driver, c.last, make(latch)
	c.last = this
	d.running.Go(func() {
		if before != nil {
			<-before
		}
		connected := sync.OnceFunc(this.open)
		ctx := httptrace.WithClientTrace(c.ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected() }})
		w, err := c.client.Hello(ctx, d.config.Coordinators[c.index], d.config.Token, r.Hello)
		connected()
		c.step(func(now time.Duration) {
			if err != nil {
				d.greeter.Failed(now, r, client.Hint(err))
				d.troubled(c.index, err)
			} else {
				d.greeter.Answered(now, r, w)
				d.welcome(now, c.index, w)
			}
			d.noticeUnwatched()
		})
	})
}

// step is the driver's, unless the connection has been closed.
func (c *conn) step(f func(now time.Duration)) {
	c.driver.step(func(now time.Duration) {
		if c.ctx.Err() == nil {
			f(now)
		}
	})
}

func (c *conn) Close() {
	c.cancel()
	c.driver.running.Go(func() {
		c.client.End()
		discard(c.early.Swap(nil))
	})
}
