package sim

import (
	"time"

	realclient "github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/proving/record"
)

// partingFor is the longest that parted takes, as in hangup.go.
const partingFor = 2 * time.Second

// submit sends the report in the outbox to one coordinator after another, until one has stored it.
// As in hangup.go, it has connections of its own.
func (p *party) submit() {
	scores := []record.Score{}
	for _, s := range p.outbox.Streams {
		scores = append(scores, record.Score{
			From: s.From, Track: s.Track, Seconds: s.Seconds, UnsureSeconds: s.UnsureSeconds,
			FrozenSeconds: s.FrozenSeconds, MushSeconds: s.MushSeconds, BrokenAudioSeconds: s.BrokenAudioSeconds,
		})
	}
	p.log.Write(p.world.trueTime(), record.Report{ID: p.outbox.ID(), State: record.Submitted, Scores: &scores})
	turn := p.rand.IntN(len(p.world.coordinators))
	var try func()
	try = func() {
		if p.acked {
			return
		}
		turn++
		for _, n := range p.nics {
			if c := n.couriers[turn%len(n.couriers)]; !n.off && (c.stream == nil || !c.submitting) {
				c.submit()
			}
		}
		p.after(reportHedge, try)
	}
	try()
	p.toldToWait = false
	first := realclient.InsistGap(0)
	p.after(first, func() { p.insist(turn, first) })
}

// parted reports whether the SDK's Hangup would have returned, once the report is acknowledged.
// That waits for the coordinators to know that it has left, and lingers for the others.
func (p *party) parted() bool {
	return p.greeter.Told(p.endpoint.Hello().Note.Version) && p.endpoint.Done() || p.world.Now() >= p.ackedAt+partingFor
}

// insist opens one more connection now and then, as client/insist.go does.
func (p *party) insist(turn int, waited time.Duration) {
	if p.acked || p.toldToWait {
		return
	}
	for _, n := range p.nics {
		if !n.off {
			c := n.newClient(p.world.coordinators[turn%len(p.world.coordinators)])
			c.submit()
			p.after(attemptTimeout, c.stream.close)
		}
	}
	gap := realclient.InsistGap(waited)
	p.after(gap, func() { p.insist(turn+1, waited+gap) })
}

func (c *client) submit() {
	p := c.nic.party
	id := p.outbox.ID()
	c.submitting = true
	c.request(p.outbox, func(server *stream) {
		p.world.store.put(c.to, id, func(stored bool) {
			server.write(headerBytes, func() {
				if c.submitting, p.toldToWait = false, p.toldToWait || !stored; stored && !p.acked {
					p.acked, p.ackedAt = true, p.world.Now()
					p.log.Write(p.world.trueTime(), record.Report{ID: id, State: record.Acked})
				}
			})
		})
	})
}
