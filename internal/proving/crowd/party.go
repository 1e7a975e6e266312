package crowd

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/route"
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
	// Line is called once, as the party dials.
	Line(p *Party) Line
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
	CeilingKbps() int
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

	line             Line
	submitted, acked bool
	reportID         string
}

func (p *Party) dial(now time.Duration) {
	c := p.Call
	p.source.Seed(c.stage.Scenario.Seed, spread(p.Number()+1)+1)
	p.random = rand.New(&p.source)
	p.timer.Fire, p.line = p.poll, c.stage.World.Line(p)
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
	p.Wake()
}

// Name is the party's id within its call.
func (p *Party) Name() string { return PartyName(int(p.Slot)) }

// Caller is where the party sits.
func (p *Party) Caller() Caller { return p.Call.Callers[p.Slot] }

// Number is unique among the scenario's parties.
func (p *Party) Number() int { return p.Call.Index*wire.MainPlaces + int(p.Slot) }

// Region names where the party sits.
func (p *Party) Region() string { return p.Call.stage.Scenario.Fleet.Regions[p.Caller().Region].Name }

// Receive takes a datagram, and does not keep its bytes.
func (p *Party) Receive(d wire.Datagram) {
	if p.terminal != nil && len(d.Data) > 0 && p.stalled == 0 {
		d.Network = NetworkName
		p.Call.follower.packet(p, "from", d)
		p.terminal.Receive(p.Call.now(), d)
		switch l, ok := p.terminal.(*light); {
		case ok && l.canWait(wire.Type(d.Data[0])):
		case p.Call.stage.Batches:
			p.Call.stage.Timeline.Set(&p.timer, 0)
		default:
			p.poll()
		}
	}
}

// Wake polls the party as soon as what is running now has finished.
func (p *Party) Wake() {
	if p.terminal != nil {
		p.Call.stage.Timeline.Set(&p.timer, p.Call.now())
	}
}

func (p *Party) poll() {
	c := p.Call
	next := p.terminal.Poll(c.now(), p.send)
	c.stage.Timeline.Set(&p.timer, min(next, p.line.Say(c.now(), p.terminal.Hello())))
	if !c.ended {
		return
	}
	if r, ok := p.terminal.Report(); ok && !p.submitted {
		p.submitted = true
		p.line.Submit(r, func(id string) { p.acked, p.reportID = true, id; c.finish() })
	}
	if p.submitted && p.terminal.Done() {
		p.terminal = nil
		c.stage.Timeline.Stop(&p.timer)
		c.finish()
	}
}

// Welcome takes a coordinator's answer.
func (p *Party) Welcome(w meet.Welcome) {
	if p.terminal != nil {
		p.terminal.Welcome(p.Call.now(), w)
		p.Wake()
	}
}

// event counts what calls.jsonl wants to know of.
func (p *Party) event(_ time.Duration, e event.Event) {
	now := p.Call.now()
	p.Call.follower.event(p, e)
	switch e := e.(type) {
	case event.Refused:
		p.Call.refused(now)
		p.remember("is refused by", e.Relay)
	case event.Path:
		p.remember(e.State, e.Path)
	case event.Decision:
		p.Call.stream(p.Slot, slotOf(e.To)).chose(now, p.Call, e.Path)
	}
}

func slotOf(party string) wire.Slot {
	if party == "" {
		return 0
	}
	return wire.Slot(party[0]-'a') % wire.MainPlaces
}
