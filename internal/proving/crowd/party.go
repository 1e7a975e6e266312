package crowd

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/endpoint/signalling"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/timeline"
)

// NetworkName is the name of each party's one interface.
const NetworkName = "net"

// A World carries a party's traffic. It answers through the party's methods,
// later, from the goroutine that runs the timeline.
type World interface {
	// Now is the true time since the Unix epoch.
	Now() time.Duration
	// Addr is where the party's socket listens.
	Addr(p *Party) netip.AddrPort
	// Send must not keep d.Data.
	Send(p *Party, d wire.Datagram)
	// Hello calls answer once, unless the returned function is called first. If there was no Welcome, that is with nil and the coordinator's hint.
	Hello(p *Party, coordinator int, h meet.Hello, answer func(_ *meet.Welcome, hint time.Duration)) (cancel func())
	// Submit offers a report until it is acknowledged, and then calls acked with its id.
	Submit(p *Party, r report.Report, acked func(id string))
	// Finished says that nothing more will happen to a call.
	Finished(c *Call)
}

// A terminal is what sits at a party's end of the line: a whole endpoint, or a light one.
type terminal interface {
	Hello() meet.Hello
	Welcome(now time.Duration, w meet.Welcome)
	Receive(now time.Duration, d wire.Datagram)
	Poll(now time.Duration, send func(wire.Datagram)) (next time.Duration)
	Hangup(now time.Duration)
	Report() (report.Report, bool)
	Done() bool
}

// A Party drives one terminal, as the SDK drives an endpoint.
type Party struct {
	Call *Call
	Slot wire.Slot

	terminal terminal // nil once it is done
	timer    timeline.Timer
	send     func(wire.Datagram)
	source   rand.PCG
	random   *rand.Rand

	// stalled is when its link will carry again, or 0 while it does.
	stalled time.Duration

	greeter          *signalling.Greeter
	submitted, acked bool
	reportID         string
}

func (p *Party) dial(now time.Duration) {
	c := p.Call
	p.source.Seed(c.stage.Scenario.Seed, spread(c.Index*wire.MaxParties+int(p.Slot)+1)+1)
	p.random = rand.New(&p.source)
	own := rand.New(rand.NewPCG(c.stage.Scenario.Seed, uint64(c.Index*wire.MaxParties+int(p.Slot)))) // as a driver's is
	p.timer.Fire, p.greeter = p.poll, signalling.New(signalling.Config{Coordinators: len(c.stage.Mirrors), Rand: own})
	p.greeter.Prefer(own.IntN(len(c.stage.Mirrors))) // none is nearer than another
	p.greeter.SetNetworks(network{p})
	p.send = func(d wire.Datagram) {
		if p.stalled == 0 {
			c.follower.packet(p, "to", d)
			c.stage.World.Send(p, d)
		}
	}
	networks := []route.Network{{Name: NetworkName, Addr: c.stage.World.Addr(p)}}
	if c.Whole {
		p.terminal = newWhole(now, p, networks)
	} else {
		p.terminal = newLight(now, p, networks)
	}
	p.wake()
}

// Name is the party's id within its call.
func (p *Party) Name() string { return PartyName(int(p.Slot)) }

// Caller is where the party sits.
func (p *Party) Caller() Caller { return p.Call.Callers[p.Slot] }

func (p *Party) region() string { return p.Call.stage.Scenario.Fleet.Regions[p.Caller().Region].Name }

// Receive takes a datagram, and does not keep its bytes.
func (p *Party) Receive(d wire.Datagram) {
	if p.terminal != nil && len(d.Data) > 0 && p.stalled == 0 {
		d.Network = NetworkName
		p.Call.follower.packet(p, "from", d)
		p.terminal.Receive(p.Call.now(), d)
		if l, ok := p.terminal.(*light); !ok || !l.canWait(wire.Type(d.Data[0])) {
			p.poll()
		}
	}
}

// wake polls the party as soon as what is running now has finished.
func (p *Party) wake() {
	if p.terminal != nil {
		p.Call.stage.Timeline.Set(&p.timer, p.Call.now())
	}
}

func (p *Party) poll() {
	c := p.Call
	next := p.terminal.Poll(c.now(), p.send)
	c.stage.Timeline.Set(&p.timer, min(next, p.greeter.Poll(c.now(), p.terminal.Hello())))
	if !c.ended {
		return
	}
	if r, ok := p.terminal.Report(); ok && !p.submitted {
		p.submitted = true
		c.stage.World.Submit(p, r, func(id string) { p.acked, p.reportID = true, id; c.finish() })
	}
	if p.submitted && p.terminal.Done() {
		p.terminal = nil
		c.stage.Timeline.Stop(&p.timer)
		c.finish()
	}
}

// network is a party's one signalling.Network.
type network struct{ party *Party }

func (n network) Conn(coordinator int) signalling.Conn { return &conn{party: n.party, to: coordinator} }

// A conn has the requests that are under way, each with what cancels it.
type conn struct {
	party *Party
	to    int
	open  []request
}

type request struct {
	*signalling.Request
	cancel func()
}

// Dial is not needed, since the party prefers a coordinator.
func (c *conn) Dial() {}

func (c *conn) Send(r *signalling.Request) {
	p := c.party
	cancel := p.Call.stage.World.Hello(p, c.to, r.Hello, func(w *meet.Welcome, hint time.Duration) {
		c.open = slices.DeleteFunc(c.open, func(o request) bool { return o.Request == r })
		if now := p.Call.now(); w == nil {
			p.greeter.Failed(now, r, hint)
		} else if p.terminal != nil {
			p.greeter.Answered(now, r, *w)
			p.terminal.Welcome(now, *w)
		}
		p.wake()
	})
	c.open = append(c.open, request{r, cancel})
}

func (c *conn) Close() {
	for _, r := range c.open {
		r.cancel()
	}
}

// event counts what calls.jsonl wants to know of.
func (p *Party) event(_ time.Duration, e event.Event) {
	now := p.Call.now()
	p.Call.follower.event(p, e)
	switch e := e.(type) {
	case event.Refused:
		p.Call.refused(now)
	case event.Decision:
		p.Call.stream(p.Slot, slotOf(e.To)).chose(now, p.Call, e.Path)
	}
}

func slotOf(party string) wire.Slot {
	if party == "" {
		return 0
	}
	return wire.Slot(party[0]-'a') % wire.MaxParties
}
