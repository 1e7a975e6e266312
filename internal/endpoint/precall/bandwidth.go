package precall

import (
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// Gauges go in bursts that double, each once the last has drained. How far apart the second half of the last comes out is the link's
// rate, since by then a shaper's bucket is empty. One of more than about 10 kB is not emptied, and such a link reads too wide.

const (
	// MostKbps is twice what a call sends. A wider link reads as that.
	MostKbps = 5000
	// The bursts together are within what a relay answers at once.
	firstBurst, lastBurst = 2, 16
	// One whose second half took longEnough has measured the link, and the next would only fill its queue.
	longEnough = 150 * time.Millisecond
	// A burst has been dropped in part if less than leastWhole came back of what the way's loss would leave.
	leastWhole = 0.7
	gaugeBytes = wire.BaseDatagram + wire.IPOverhead
)

// gauging is the burst that is on its way.
type gauging struct {
	*trial
	from, size int
	// heard is how many of its replies had come at heardAt.
	heard   int
	heardAt time.Duration
}

func (p *packet) gauged(now time.Duration, m wire.GaugeReply) {
	if echo := m.Size > wire.LeastGaugeReply; echo && !p.echoed {
		p.echoed, p.echo = true, now
	} else if !echo && !p.answered {
		p.answered, p.back, p.there = true, now, m.Cookie.Clock
	}
}

func (c *Check) chooseToGauge(now time.Duration, send func(wire.Datagram)) {
	ways := c.Ways()
	best := Best(ways, false)
	if best < 0 {
		best = Best(ways, true)
	}
	if best < 0 || !c.trials[best].Gauges {
		c.stage = nil
		return
	}
	c.gauging.trial = c.trials[best]
	c.gauging.burst(now, firstBurst, send)
	c.begin(now, c.gauge)
}

func (g *gauging) burst(now time.Duration, size int, send func(wire.Datagram)) {
	*g = gauging{trial: g.trial, from: len(g.packets), size: size, heardAt: now}
	for range size {
		send(g.request(now, wire.Gauge{Cookie: g.cookie, Size: wire.BaseDatagram, Echo: true}))
	}
}

func (c *Check) gauge(now time.Duration, send func(wire.Datagram)) {
	g := &c.gauging
	var there, back []time.Duration
	for _, p := range g.packets[g.from:] {
		if p.answered {
			there = append(there, p.there)
		}
		if p.echoed {
			back = append(back, p.echo)
		}
	}
	if heard := len(there) + len(back); heard > g.heard {
		g.heard, g.heardAt = heard, now
	}
	if drained := g.packets[len(g.packets)-1].echoed || now >= g.heardAt+straggle; !drained {
		c.next = now + knockEvery
		return
	}
	up, upTook := spread(there, gaugeBytes)
	down, downTook := spread(back, wire.EchoSize(wire.BaseDatagram)+wire.LeastGaugeReply+2*wire.IPOverhead)
	if up > 0 && down > 0 {
		g.UpKbps, g.DownKbps = up, down
	}
	// One alone may be chance, or the relay's budget, which a machine's networks share.
	dropped := float64(len(back)) < leastWhole*float64(g.size)*(1-g.result().LossPct/100)
	g.DropsBursts, g.dropped = dropped && g.dropped, dropped
	if measured := g.size > firstBurst && max(upTook, downTook) >= longEnough; measured || g.size == lastBurst {
		c.stage = nil
		return
	}
	g.burst(now, 2*g.size, send)
}

// spread returns the rate at which the second half of some packets came, and how long that took. Both are 0 if too few came.
func spread(came []time.Duration, bytes int) (kbps int, took time.Duration) {
	if len(came) < 2 {
		return 0, 0
	}
	half := min(len(came)/2, len(came)-2)
	took = came[len(came)-1] - came[half]
	return int(min(float64((len(came)-1-half)*bytes)/125/max(took, time.Microsecond).Seconds(), MostKbps)), took
}
