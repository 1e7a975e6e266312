package fleet

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/signalling"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/crowd"
)

// A line is a party's crowd.Line, and its greeter's one network.
type line struct {
	shard   *shard
	party   *crowd.Party
	greeter *signalling.Greeter
}

// Line implements crowd.World.
func (s *shard) Line(p *crowd.Party) crowd.Line {
	own := rand.New(rand.NewPCG(s.stage.Scenario.Seed, uint64(p.Number()))) // as a driver's is
	l := &line{s, p, signalling.New(signalling.Config{Coordinators: len(s.stage.Mirrors), Rand: own})}
	l.greeter.Prefer(own.IntN(len(s.stage.Mirrors))) // none is nearer than another
	l.greeter.SetNetworks(l)
	return l
}

func (*line) ID() uint64 { return 0 }

func (l *line) NewStay(_ time.Duration, id uint64) crowd.Stay { return &stay{party: l.party, id: id} }

func (l *line) Say(now time.Duration, h meet.Hello) time.Duration { return l.greeter.Poll(now, h) }

func (l *line) Submit(r report.Report, acked func(id string)) {
	s := l.shard
	s.submit(s.handsetOf(l.party), r.ID(), s.random.IntN(len(s.world.coordinators)), func() { acked(r.ID()) })
}

func (l *line) Conn(coordinator int) signalling.Conn { return &conn{line: l, to: coordinator} }

// A conn has the requests that are under way, each with what cancels it.
type conn struct {
	*line
	to   int
	open []request
}

type request struct {
	*signalling.Request
	cancel func()
}

// Dial is not needed, since the party prefers a coordinator.
func (c *conn) Dial() {}

func (c *conn) Send(r *signalling.Request) {
	cancel := c.shard.hello(c.party, c.to, r.Hello, func(w *meet.Welcome, hint time.Duration) {
		c.open = slices.DeleteFunc(c.open, func(o request) bool { return o.Request == r })
		if now := c.shard.Now(); w == nil {
			c.greeter.Failed(now, r, hint)
			c.party.Wake()
		} else {
			c.greeter.Answered(now, r, *w)
			c.party.Welcome(*w)
		}
	})
	c.open = append(c.open, request{r, cancel})
}

func (c *conn) Close() {
	for _, r := range c.open {
		r.cancel()
	}
}

// A stay says only what it takes to meet. It neither checks in nor answers a notification.
type stay struct {
	party *crowd.Party
	id    uint64
	place []byte
	seen  [wire.Places]uint64
}

func (s *stay) Hello(_ time.Duration, where []byte, version uint64, wait bool) meet.Hello {
	return meet.Hello{
		Region: s.party.Region(), Stay: s.id, Prefer: s.party.Slot, Place: s.place, Seen: s.seen,
		Note: meet.Note{Where: where, Version: version}, Wait: wait,
	}
}

func (s *stay) Welcome(_ time.Duration, w meet.Welcome) {
	for _, n := range w.Notes {
		seen := &s.seen[n.Slot%wire.Places]
		*seen = max(*seen, n.Version)
	}
	if s.place == nil {
		s.place = w.Place
	}
}

func (*stay) Receive(time.Duration, signalling.Relays, wire.Datagram) bool { return false }
func (*stay) Heard(time.Duration, wire.Slot)                               {}
func (*stay) Leave(time.Duration)                                          {}
