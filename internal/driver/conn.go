package driver

import (
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/endpoint/signalling"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// A conn carries the greeter's requests to one coordinator, over one network.
type conn struct {
	*client.Greeting
	driver *Driver
	index  int
}

// Conn implements signalling.Network.
func (n *network) Conn(index int) signalling.Conn {
	d := n.driver
	return &conn{client.NewGreeting(d.ctx, &d.running, d.config.Pin, d.config.Coordinators[index], n.Interface.Dial), d, index}
}

func (c *conn) Dial() {
	d, began := c.driver, time.Now()
	c.Greeting.Dial(func(err error) {
		c.step(func(now time.Duration) {
			if err != nil {
				d.troubled(c.index, err)
			} else {
				d.greeter.Connected(now, c.index, time.Since(began))
			}
		})
	})
}

func (c *conn) Send(r *signalling.Request) {
	d := c.driver
	c.Hello(d.config.Token, r.Hello, r.Hedge, func(w meet.Welcome, err error) {
		c.step(func(now time.Duration) {
			if err != nil {
				d.greeter.Refused(now, r, client.Hint(err), client.ComeBack(err))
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
		if !c.Closed() {
			f(now)
		}
	})
}
