package check

import (
	"math"
	"slices"
	"strings"

	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// The failover promise's terms, in seconds. docs/promises.md explains them.
const (
	lately      = 0.5 // a stream is on the relays that it played over this recently
	steady      = 1   // how long frames must play, with no freeze, to have resumed
	freezeTicks = 4
)

// failovers times the stream's recovery from each fault of a relay that carried it.
func (c *checker) failovers(s *stream) {
	struck := slices.DeleteFunc(slices.Clone(c.faults), func(f fault) bool { return !c.strikes(f, s) })
	if len(struck) == 0 {
		return
	}
	room, least := c.roomLeft(s)
	usable := spansWithRoom(room, least, deadlineTicks)
	var ends []float64 // the moments that may cut a steady second short
	for _, u := range append(spansWithRoom(room, least, freezeTicks), usable...) {
		ends = append(ends, u.to)
	}
	for _, f := range struck {
		ends = append(ends, f.t)
	}
	for _, f := range struck {
		took := c.wait(s, f.t, usable, ends)
		if took >= 0 {
			c.timed(s, f, took)
		}
		if long := longSpans(usable, f.t); took > failoverLimit && len(long) > 0 {
			c.Broken[len(c.Broken)-1].Stall.Beyond = c.beyond(s, f.t, long[0].from+failoverLimit, ends)
		}
	}
}

func (c *checker) timed(s *stream, f fault, took float64) {
	c.FailoverMs = append(c.FailoverMs, whole(1000*took))
	if took > failoverLimit {
		c.breaks("failover", "%v: %.2f s after %s at %.2f s", s, took, f.Do, f.t)
		c.Broken[len(c.Broken)-1].Stall = &Stall{stream: s.String(), at: f.t, Down: c.faults.down(f.t, f.t+failoverLimit)}
	}
}

// strikes reports whether a fault silenced a relay that the stream was on, or restarted one that was running.
// The loss of an address family counts too, there or at either end.
func (c *checker) strikes(f fault, s *stream) bool {
	if f.Do == scenario.CutFamily {
		if slices.Contains(f.Hit, s.sender.ID) || slices.Contains(f.Hit, s.receiver.ID) {
			return true
		}
	} else if strings.HasPrefix(f.Do, scenario.Restart) {
		down := c.faults.inForce(f.t - 1e-6)
		if !slices.ContainsFunc(f.Hit, func(id string) bool { return !down[id] }) {
			return false
		}
	} else if !f.silences() {
		return false
	}
	return slices.ContainsFunc(c.carriers(s, f.t), func(id string) bool { return c.isRelay(id) && slices.Contains(f.Hit, id) })
}

// carriers returns the relays that the sender's media lately played over: in a stall, the last one and the sender's choice.
func (c *checker) carriers(s *stream, at float64) (relays []string) {
	var paths []string
	var last, chosen string
	for micros, play := range record.All[record.Play](c.run[s.receiver.ID]) {
		if t := c.since(micros); play.From == s.sender.ID && t <= at {
			if last = play.Path; t >= at-lately && !slices.Contains(paths, last) {
				paths = append(paths, last)
			}
		}
	}
	if paths == nil && last != "" {
		for micros, d := range record.All[record.Decision](c.run[s.sender.ID]) {
			if d.To == s.receiver.ID && c.since(micros) <= at {
				chosen = d.Path
			}
		}
		paths = []string{last, chosen}
	}
	for _, path := range paths {
		relays = append(relays, relaysOf(path)...)
	}
	return relays
}

// roomLeft returns the best path's room at each tick, among the relays and
// parties that are up and in the call, and the least that the stream needs. A pause has none.
func (c *checker) roomLeft(s *stream) (room []float64, least float64) {
	overhead, least := float64(overheadKbps), float64(floorKbps)
	if s.kind == audio {
		overhead, least = 0, overheadKbps
	}
	all := paths(c.scenario, s.sender, s.receiver)
	room = make([]float64, int(seconds(c.scenario.Duration)*ticksPerSecond+0.5))
	for i := range room {
		t := midTick(i)
		down := c.faults.inForce(t)
		if t < s.begin || t >= s.end || down[s.sender.ID] || down[s.receiver.ID] || s.pauses.touch(span{t - tick/2, t + tick/2}) {
			continue
		}
		for _, p := range all {
			if !down[p.relay] {
				room[i] = max(room[i], p.at(t).carries()-overhead)
			}
		}
	}
	return room, least
}

// spansWithRoom returns the time that no run of so many ticks with too little room touches.
func spansWithRoom(room []float64, least float64, width int) (found []span) {
	dark, from := darkTicks(room, least, width), 0
	for i := 0; i <= len(room); i++ {
		if i == len(room) || dark[i] {
			if i > from {
				found = append(found, span{float64(from) / ticksPerSecond, float64(i) / ticksPerSecond})
			}
			from = i + 1
		}
	}
	return found
}

// longSpans returns what is left of the usable spans at a fault, where that is enough for a failover.
func longSpans(usable []span, at float64) (long []span) {
	for _, u := range usable {
		if u.from = max(u.from, at); u.length() >= failoverLimit {
			long = append(long, u)
		}
	}
	return long
}

// wait returns how long the stream took to get over a fault, which is negative if it had no chance to.
func (c *checker) wait(s *stream, at float64, usable []span, ends []float64) float64 {
	duration := seconds(c.scenario.Duration)
	stalled := span{at, duration}
	if i := slices.IndexFunc(s.onTime, func(p handover) bool { return p.capture.t > at }); i >= 0 {
		stalled.to = s.onTime[i].t
	}
	var short float64 // spans too short to start the clock add up
	for _, u := range usable {
		short += u.within(stalled).length()
	}
	took, long := short-failoverLimit, longSpans(usable, at)
	if len(long) == 0 {
		return took
	}
	took = max(took, 0, s.resumed(at, ends, duration+deadline)-long[0].from)
	for _, g := range s.gapsOver(span{0, duration}) {
		if g.to <= at || g.from >= at+failoverLimit {
			continue
		}
		for _, u := range long {
			from := max(g.from, u.from)
			if u.from == at && at <= g.from+lately {
				from = g.from // it was playing, so the gap is the fault's from its start
			}
			took = max(took, min(g.to, u.to)-from)
		}
	}
	return took
}

// resumed returns when frames captured after at began to play with no freeze, for a steady second or up to the next of ends.
func (s *stream) resumed(at float64, ends []float64, never float64) float64 {
	var began, first float64
	last := math.Inf(-1)
	for _, p := range s.onTime {
		if p.capture.t <= at {
			continue
		}
		t := p.t
		if s.kind == audio {
			t = p.capture.t // it may be handed over in bunches, so its holes are measured in the sound itself
		}
		if t-last > freeze {
			began, first = p.t, t
		}
		last = t
		if t-first >= steady || slices.ContainsFunc(ends, func(end float64) bool { return began < end && end <= p.t+freeze }) {
			return began
		}
	}
	return never
}
