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
	// Hello calls answer once, or not at all if a later Hello replaces it. If the
	// coordinator could not be reached, that is with nil, once it is time to try again.
	Hello(p *Party, coordinator int, h meet.Hello, answer func(*meet.Welcome))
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

	standings        []standing
	submitted, acked bool
	reportID         string
}

func (p *Party) dial(now time.Duration) {
	c := p.Call
	p.source.Seed(c.stage.Scenario.Seed, spread(c.Index*wire.MaxParties+int(p.Slot)+1)+1)
	p.random = rand.New(&p.source)
	p.timer.Fire, p.standings = p.poll, make([]standing, len(c.stage.Mirrors))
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
	c.stage.Timeline.Set(&p.timer, p.terminal.Poll(c.now(), p.send))
	p.greet()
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

// A standing is where a party stands with one coordinator.
type standing struct {
	// version is of the newest note that the coordinator has, and asking of the one whose answer is awaited.
	version, asking         uint64
	answered, busy, waiting bool
}

// greet says Hello as the SDK does: a first one never waits, and news cuts short only one that does.
func (p *Party) greet() {
	h := p.terminal.Hello()
	for i := range p.standings {
		s := &p.standings[i]
		free := !s.busy || s.waiting && s.asking != h.Note.Version
		if free && (h.Wait || !s.answered || s.version < h.Note.Version) {
			p.ask(i, h)
		}
	}
}

func (p *Party) ask(coordinator int, h meet.Hello) {
	s, stage, version := &p.standings[coordinator], p.Call.stage, h.Note.Version
	h.Wait = h.Wait && s.answered
	s.busy, s.waiting, s.asking = true, h.Wait, version
	free := func() {
		if s.asking == version && p.terminal != nil {
			s.busy = false
			p.wake()
		}
	}
	stage.World.Hello(p, coordinator, h, func(w *meet.Welcome) {
		if w == nil {
			free()
		} else if p.terminal != nil {
			s.answered, s.version = true, max(s.version, version)
			p.terminal.Welcome(p.Call.now(), *w)
			free()
			p.wake()
		}
	})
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
