package crowd

import (
	"time"

	"github.com/harborline/harborline/internal/proving/timeline"
)

// A Media says how often a light call beats. Its routers always run, and know nothing of what is to come.
type Media struct {
	// Name is how calls.jsonl spells it.
	Name string
	// idle is for while nothing disturbs the call, when one beat stands for flowing media.
	alert, idle time.Duration
}

var (
	// Fluid is for the simulator, which alerts a call in the instant that its media would stop.
	// 700,000 parties at full pace would send 30 million packets a second, nearly all to say that nothing has changed.
	Fluid = Media{Name: "fluid", alert: 40 * time.Millisecond, idle: 960 * time.Millisecond}
	// Thin is for real networks, where a call must notice trouble by itself, soon enough to fail over in time.
	Thin = Media{Name: "thin", alert: 160 * time.Millisecond, idle: 160 * time.Millisecond}
	// Paced is Thin for machines with room to spare.
	Paced = Media{Name: "thin", alert: 40 * time.Millisecond, idle: 40 * time.Millisecond}
)

const (
	// calm is how long after the last trouble a call stays alert.
	calm = 600 * time.Millisecond
	// reviewEvery is how often an alert call thinks of slowing down.
	reviewEvery = 150 * time.Millisecond
	// stallEvery is the mean time between stalls of one party's link. Each raises a false alarm at both ends,
	// and whole calls of the population raise one for each party every 22.6 s: see journal/light-calls.md.
	stallEvery = 45 * time.Second
)

// stallLengths are the silences behind those alarms, in ms: the middle of each twentieth of them.
var stallLengths = [...]time.Duration{73, 80, 87, 92, 98, 108, 122, 142, 168, 205, 265, 350, 450, 507, 521, 576, 798, 996, 1183, 2000}

type gears struct {
	idle  bool
	timer timeline.Timer
	// alertUntil is the earliest that the call may slow down, and transit how long the slowest beat of late took.
	alertUntil, transit time.Duration
}

func (c *Call) light(slot int) *light { return c.parties[slot].terminal.(*light) }

// slows reports whether the call has two paces.
func (c *Call) slows() bool { return !c.Whole && !c.ended && c.stage.Media.idle > c.stage.Media.alert }

func (c *Call) pace() time.Duration {
	if c.idle {
		return c.stage.Media.idle
	}
	return c.stage.Media.alert
}

func (c *Call) engage(now time.Duration) {
	if c.timer.Fire = c.review; c.slows() {
		c.stage.Timeline.Set(&c.timer, now+reviewEvery)
	}
	for i := 0; i < len(c.parties) && !c.Whole && !c.stage.NoStalls; i++ {
		c.parties[i].stallLater(max(now, c.stage.Start-stallLengths[len(stallLengths)-1]*time.Millisecond))
	}
}

// Alert brings an idle call to its full pace. Its media has flowed until now, and some is still on its way.
func (c *Call) Alert() {
	now := c.now()
	for i := 0; i < len(c.streams) && c.idle; i++ {
		s := &c.streams[i]
		s.last, s.captured = now+c.transit, now
	}
	c.trouble(now)
}

// trouble makes the call alert, and keeps it so for a while.
func (c *Call) trouble(now time.Duration) {
	if c.alertUntil = now + calm; c.idle && !c.ended {
		c.shift(now, false)
		c.stage.Timeline.Set(&c.timer, now+reviewEvery)
	}
}

func (c *Call) shift(now time.Duration, idle bool) {
	c.idle = idle
	for i := range c.parties {
		l := c.light(i)
		l.router.SetBeat(now, c.pace(), now+c.transit)
		l.nextBeat = now
		c.parties[i].Wake()
	}
}

// review slows the call down once every stream is playing, and every router content with one path.
func (c *Call) review() {
	now := c.now()
	flowing := true
	for i := range c.streams {
		s := &c.streams[i]
		flowing = flowing && now-s.last < freeze && !s.silenced && !s.dark
	}
	for i := range c.parties {
		flowing = flowing && c.light(i).content
	}
	if flowing && now >= c.alertUntil {
		c.shift(now, true)
	} else {
		c.stage.Timeline.Set(&c.timer, now+reviewEvery)
	}
}

// stallLater draws the party's next stall.
func (p *Party) stallLater(after time.Duration) {
	c := p.Call
	if at := after + time.Duration(p.random.ExpFloat64()*float64(stallEvery)); at < c.stage.Start+c.End {
		c.stage.Timeline.At(at, func() {
			p.Stall(stallLengths[p.random.IntN(len(stallLengths))] * time.Millisecond)
			p.stallLater(c.now())
		})
	}
}

// Stall has the party's link carry nothing for a while. That time is dark: it is not scored, and a failover's clock starts after it.
func (p *Party) Stall(length time.Duration) {
	c := p.Call
	if c.ended {
		return
	}
	c.Alert()
	p.remember("stalls for", length.String())
	p.stalled = max(p.stalled, c.now()+length)
	c.noteStalls()
	c.stage.Timeline.At(p.stalled, func() {
		if c.now() >= p.stalled {
			p.stalled = 0
			c.noteStalls()
		}
	})
}

func (c *Call) noteStalls() {
	now := c.now()
	for from := range c.parties {
		for to := range c.parties {
			if from == to || c.ended {
				continue
			}
			s, dark := c.stream(c.parties[from].Slot, c.parties[to].Slot), c.parties[from].stalled != 0 || c.parties[to].stalled != 0
			switch {
			case dark && !s.dark && s.first != 0:
				s.endure(now, c, now-s.last)
			case !dark && s.dark:
				if s.last, s.lit = now, now; s.silenced {
					s.struck = now
				}
			}
			s.dark = dark
		}
	}
}
