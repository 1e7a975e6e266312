package crowd

import (
	"cmp"
	"time"

	"github.com/harborline/harborline/internal/proving/timeline"
)

// A Media says how often a light call beats in each gear.
type Media struct {
	// Name is how calls.jsonl spells it.
	Name              string
	alert, idle, rest time.Duration
	// thrifty parties repeat themselves less than their routers would.
	thrifty bool
}

var (
	// Fluid is for the simulator, which wakes a call before anything happens to it.
	// Its rest is as long as a relay keeps a silent seat, less a margin.
	Fluid = Media{Name: "fluid", alert: 40 * time.Millisecond, idle: 1500 * time.Millisecond, rest: 2500 * time.Millisecond}
	// Thin is for real networks, where a call must notice trouble by itself, soon enough to fail over in time.
	Thin = Media{Name: "thin", alert: 120 * time.Millisecond, idle: 120 * time.Millisecond, rest: 300 * time.Millisecond, thrifty: true}
)

// A gear is how much work a light call is doing. 700,000 routers at their own
// pace would send 30 million packets a second, nearly all to say that nothing has changed.
type gear uint8

const (
	// idle runs the routers, with slow beats.
	idle gear = iota
	// alert runs them at their full pace, with beats in place of frames.
	alert
	// resting stops the routers' clocks. The parties take turns to send one beat, which keeps the seat and tests the relay.
	resting
)

const (
	// calm is how long after the last trouble a call stays alert, and shifting how long it then takes to slow down.
	calm     = time.Second
	shifting = 600 * time.Millisecond
	// settling keeps a call awake for long enough to renew its notes, as a real one would.
	settling = 3 * time.Second
	// wayHome keeps a call awake while it may want to make an optional move.
	wayHome = 45 * time.Second
	// reviewEvery is how often a call that is awake thinks of changing gear.
	reviewEvery = 150 * time.Millisecond
	// overdue is how much later than the last a resting call's beat may be. Two such in a row wake it.
	overdue = 150 * time.Millisecond
)

type gears struct {
	gear   gear
	parked bool
	timer  timeline.Timer
	// The call is alert until alertUntil, and awake until awakeUntil.
	alertUntil, awakeUntil time.Duration
	// stopped is when the routers' clocks stopped, and behind how long they have been stopped for in all.
	stopped, behind time.Duration
	// turn is whose beat it was last, pulsed when it was sent, and transit how long the slowest of late took.
	turn            int
	pulsed, transit time.Duration
	// owed is how many receivers have yet to get it.
	owed    int
	retried bool
	// kept is set while it has missed beats and has not been let wake.
	kept bool
	// troubled is when the call last stopped flowing, or 0 while it flows.
	troubled time.Duration
}

// clock turns true time into the routers'.
func (g *gears) clock(now time.Duration) time.Duration {
	if g.gear == resting {
		now = g.stopped
	}
	return now - g.behind
}

func (c *Call) engage(now time.Duration) {
	if c.Dial >= 0 {
		c.awakeUntil = now + settling
	}
	c.stage.awake++
	c.timer.Fire = c.review
	c.stage.Timeline.Set(&c.timer, now+reviewEvery)
}

func (c *Call) disengage(now time.Duration) {
	c.stage.Timeline.Stop(&c.timer)
	if c.gear == resting {
		c.gear, c.behind = idle, c.behind+now-c.stopped
	} else if !c.Whole {
		c.stage.awake--
	}
}

// Prepare wakes a light call, so that by the given time its router knows what that of a call that never rests would.
func (c *Call) Prepare(by time.Duration) { c.stayAwake(by) }

// Alert brings a light call to its full pace, as flowing media would be.
func (c *Call) Alert() {
	now := c.now()
	if c.gear != alert && !c.parked {
		for i := range c.streams {
			if s := &c.streams[i]; !c.Whole && s.first != 0 {
				s.last, s.captured = now, s.captured+now-s.last
			}
		}
	}
	c.trouble(now)
}

func (c *Call) stayAwake(until time.Duration) {
	if c.awakeUntil = max(c.awakeUntil, until); c.gear == resting {
		c.shift(c.now(), idle)
	}
}

// trouble makes the call alert, and keeps it so for a while.
func (c *Call) trouble(now time.Duration) {
	if c.alertUntil = now + calm; c.gear != alert {
		c.shift(now, alert)
	}
}

func (c *Call) shift(now time.Duration, to gear) {
	if c.Whole || c.parked || c.ended {
		return
	}
	if c.gear == resting {
		c.behind, c.kept = c.behind+now-c.stopped, false
		c.stage.awake++
		c.stage.Timeline.Set(&c.timer, now+reviewEvery)
	}
	c.gear = to
	for i := range c.parties {
		c.light(i).shift(now)
		c.parties[i].wake()
	}
}

func (c *Call) light(slot int) *light { return c.parties[slot].terminal.(*light) }

// pace is how often the parties beat while awake. It slows only once every router has had time to say that it will.
func (c *Call) pace(now time.Duration) time.Duration {
	if now < c.alertUntil+shifting {
		return c.stage.Media.alert
	}
	return c.stage.Media.idle
}

func (c *Call) review() {
	now := c.now()
	switch {
	case c.gear == resting:
		c.pulse(now)
		return
	case !c.flowing(now):
		c.troubled = cmp.Or(c.troubled, now)
		if c.gear == alert {
			c.trouble(now)
		}
	case c.troubled != 0:
		c.troubled = 0
	case now < c.alertUntil:
	case now >= c.awakeUntil && c.quiet(now):
		c.gear, c.stopped, c.owed = resting, now, 0
		c.stage.awake--
		c.park()
		c.stage.Timeline.Set(&c.timer, now+time.Duration(c.parties[0].random.Int64N(int64(c.stage.Media.rest))))
		return
	case c.gear == alert:
		c.shift(now, idle)
	}
	c.stage.Timeline.Set(&c.timer, now+reviewEvery)
}

// flowing reports that every stream is playing, and every router content.
func (c *Call) flowing(now time.Duration) bool {
	for i := range c.streams {
		if now-c.streams[i].last > 2*c.pace(now)+freeze {
			return false
		}
	}
	for i := range c.parties {
		if !c.light(i).content {
			return false
		}
	}
	return true
}

// quiet reports that the clocks can stop: no request is being timed, and no seat is waiting to be given back.
func (c *Call) quiet(now time.Duration) bool {
	for i := range c.parties {
		if !c.light(i).quiet(now) {
			return false
		}
	}
	return true
}

// pulse sends a resting call's next beat, or wakes it if the last is overdue.
func (c *Call) pulse(now time.Duration) {
	rest, patience := c.stage.Media.rest, c.transit+overdue
	if c.parked && c.owed > 0 && c.retried && now >= c.pulsed+patience {
		c.missPulse(now)
	}
	if s := c.stage; c.owed > 0 && c.retried && now >= c.pulsed+patience && s.MostAwake > 0 && s.awake >= s.MostAwake {
		if c.retried = false; !c.kept {
			c.kept, s.Kept = true, s.Kept+1
		}
	}
	switch {
	case c.owed > 0 && now >= c.pulsed+patience && c.retried:
		// The routers learn of the silence that they slept through.
		if c.stage.Media.thrifty {
			c.stopped = min(now, c.stopped+now-c.streams[0].last)
		}
		c.trouble(now)
	case c.owed > 0 && now >= c.pulsed+patience:
		c.pulsed, c.owed, c.retried = now, len(c.parties)-1, true
		c.stage.Timeline.Set(&c.timer, now+patience)
		c.light(c.turn).beat(now)
	case c.owed > 0:
		c.stage.Timeline.Set(&c.timer, c.pulsed+patience)
	default:
		c.turn, c.pulsed, c.owed, c.retried = (c.turn+1)%len(c.parties), now, len(c.parties)-1, false
		c.stage.Timeline.Set(&c.timer, now+min(rest, patience))
		c.light(c.turn).beat(now)
	}
}

// pulseHeard lets one beat of a resting call vouch for all its streams.
func (c *Call) pulseHeard(now, captured time.Duration) {
	if captured != c.pulsed {
		return
	}
	if c.owed--; c.owed > 0 {
		return
	}
	for i := range c.streams {
		s := &c.streams[i]
		if c.kept {
			s.endure(now, c, now-s.last)
		}
		s.last, s.captured = now, s.captured+now-s.last
	}
	c.kept = false
	c.stage.Timeline.Set(&c.timer, c.pulsed+c.stage.Media.rest)
}
