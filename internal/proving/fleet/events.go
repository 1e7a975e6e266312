package fleet

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/harborline/harborline/internal/proving/crowd"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// apply does what an event says, between two steps. Surges and hang-ups are already in the schedule.
func (w *world) apply(e scenario.Event) {
	var hit []string
	switch kind, name := e.Target.Split(); {
	case e.Do == scenario.Surge || e.Do == scenario.Hangup:
		hit = []string{name}
	case kind == scenario.Coordinator:
		hit = []string{w.strikeCoordinator(e, name)}
	default:
		hit = crowd.Targets(w.scenario, e)
		for _, n := range w.relays {
			if slices.Contains(hit, n.spec.ID) && !w.Sham {
				n.suffer(e)
			}
		}
		w.eachUser(hit, (*crowd.Call).Alert) // their media would feel it at this instant
		for _, c := range w.calls {
			if c != nil {
				c.Strike(e, hit)
			}
		}
	}
	w.records.Log(record.RunFile).Write(w.sea.now, record.Event{Do: e.Do, Hit: hit})
}

func (w *world) strikeCoordinator(e scenario.Event, name string) (id string) {
	n, err := strconv.Atoi(name)
	if err != nil {
		// What mends "the leader" means the one that was hit under that name.
		if n = w.store.leader; !crowd.Harms(e) && w.deposed >= 0 {
			n = w.deposed
		}
		w.deposed = n
	}
	c := w.coordinators[n]
	if restarted := c.condition.change(e); restarted {
		c.start()
	}
	w.store.elect()
	return "coordinator:" + strconv.Itoa(n)
}

// change applies an event, and reports whether the program must start afresh.
func (c *condition) change(e scenario.Event) (restarted bool) {
	switch e.Do {
	case scenario.Kill:
		c.dead = true
	case scenario.Pause, scenario.Resume:
		c.paused = e.Do == scenario.Pause
	case scenario.Cut:
		c.mute, c.deaf = true, !e.OneWay
	case scenario.Heal:
		c.mute, c.deaf = false, false
	case scenario.Restart, scenario.RestartEmpty, scenario.RestartOld:
		return true
	}
	return false
}

func (n *relayNode) suffer(e scenario.Event) {
	switch e.Do {
	case scenario.Degrade:
		n.degraded = e
	case scenario.Heal:
		n.degraded = scenario.Event{}
	case scenario.Drain:
		n.relay.Drain(true)
	}
	if restarted := n.change(e); restarted {
		n.start()
	}
}

// alertSwamped makes the calls on an overflowing relay feel it at once, as flowing media would.
func (w *world) alertSwamped() {
	var swamped []string
	for _, n := range w.relays {
		if n.swamped && !w.Thin {
			n.swamped, swamped = false, append(swamped, n.spec.ID)
		}
	}
	w.eachUser(swamped, (*crowd.Call).Alert)
}

func (w *world) eachUser(relays []string, f func(*crowd.Call)) {
	if len(relays) == 0 {
		return
	}
	for _, c := range w.calls {
		if c != nil && c.Uses(relays) {
			f(c)
		}
	}
}

// A cue is something for the world to do at a time.
type cue struct {
	at time.Duration
	do func()
}

// cues lists the events in order.
func (w *world) cues() (cues []cue) {
	for _, e := range w.scenario.Events {
		cues = append(cues, cue{start + e.At, func() { w.apply(e) }})
	}
	if w.StallLinks > 0 {
		cues = append(cues, cue{start + StallAt, w.stallLinks})
	}
	slices.SortStableFunc(cues, func(a, b cue) int { return cmp.Compare(a.at, b.at) })
	return cues
}

// StallAt is when Options.StallLinks begins.
const StallAt = 5 * time.Second

// stallLinks stops every third access link.
func (w *world) stallLinks() {
	n := 0
	for _, c := range w.calls {
		for slot := 0; c != nil && slot < len(c.Callers); slot++ {
			if n++; n%3 == 0 {
				c.Party(slot).Stall(w.StallLinks)
			}
		}
	}
}
