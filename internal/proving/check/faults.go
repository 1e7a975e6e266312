package check

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// A fault is an event as the runner applied it.
type fault struct {
	record.Event
	t float64
}

// silences reports whether the fault makes its target stop answering.
func (f fault) silences() bool {
	return f.Do == scenario.Kill || f.Do == scenario.Pause || f.Do == scenario.Cut
}

func (f fault) mends() bool {
	return f.Do == scenario.Resume || f.Do == scenario.Heal || strings.HasPrefix(f.Do, scenario.Restart)
}

type faults []fault

// down returns whatever was silenced or drained at some moment between two times.
func (fs faults) down(since, until float64) map[string]bool {
	down := map[string]bool{}
	for _, f := range fs {
		for _, id := range f.Hit {
			if (f.silences() || f.Do == scenario.Drain) && f.t <= until {
				down[id] = true
			} else if f.mends() && f.t <= since {
				delete(down, id)
			}
		}
	}
	return down
}

// inForce returns whatever is killed, paused, cut off or drained at a moment.
// A kill or a drain lasts until a restart, a pause until a resume or a restart, and a cut until a heal.
func (fs faults) inForce(t float64) (down map[string]bool) {
	for i, f := range fs {
		if f.t > t || !f.silences() && f.Do != scenario.Drain {
			continue
		}
		for _, id := range f.Hit {
			if !slices.ContainsFunc(fs[i:], func(later fault) bool { return later.t <= t && later.ends(f) && slices.Contains(later.Hit, id) }) {
				if down == nil {
					down = map[string]bool{}
				}
				down[id] = true
			}
		}
	}
	return down
}

func (f fault) ends(earlier fault) bool {
	if earlier.Do == scenario.Cut {
		return f.Do == scenario.Heal
	}
	return strings.HasPrefix(f.Do, scenario.Restart) || f.Do == scenario.Resume && earlier.Do == scenario.Pause
}

// stopped reports whether a party was ever killed or paused.
func (fs faults) stopped(party string) bool {
	return slices.ContainsFunc(fs, func(f fault) bool {
		return (f.Do == scenario.Kill || f.Do == scenario.Pause) && slices.Contains(f.Hit, party)
	})
}

// restarted returns when either end of a stream was last restarted during it.
func (fs faults) restarted(s *stream) (at float64, ok bool) {
	for _, f := range fs {
		end := slices.Contains(f.Hit, s.sender.ID) || slices.Contains(f.Hit, s.receiver.ID)
		if end && strings.HasPrefix(f.Do, scenario.Restart) && s.begin < f.t && f.t < s.end {
			at, ok = f.t, true
		}
	}
	return at, ok
}

// gone reports whether a party was killed, or was still paused or cut off when the run ended.
func (fs faults) gone(party string) (gone bool) {
	for _, f := range fs {
		switch {
		case !slices.Contains(f.Hit, party):
		case f.Do == scenario.Kill:
			return true
		case f.silences():
			gone = true
		case f.Do == scenario.Resume || f.Do == scenario.Heal:
			gone = false
		}
	}
	return gone
}

func (s *stream) longestGapAfter(t float64) (longest float64) {
	for _, g := range s.gaps() {
		if g.to > t && g.from < t+failoverLimit {
			longest = max(longest, g.length())
		}
	}
	return longest
}

// A Stall is a stream that did not resume in time after a fault.
type Stall struct {
	stream string
	at     float64
	// Down is whatever could not have carried it.
	Down map[string]bool
	// Beyond says that no sender could have been in time, as the scenario alone shows.
	Beyond bool
}

// GapIn returns the same stream's longest gap at the same time, in another run.
func (st *Stall) GapIn(s *scenario.Scenario, run record.Run) (longest time.Duration) {
	c := &checker{scenario: s, run: run}
	c.readRunner()
	for _, p := range c.pairs() {
		for _, stream := range []*stream{p.video, p.audio} {
			if stream.String() == st.stream {
				longest = time.Duration(stream.longestGapAfter(st.at) * float64(time.Second))
			}
		}
	}
	return longest
}

// usedPaths returns the paths that the stream's frames were played over.
func (s *stream) usedPaths() (used []string) {
	for i := range s.plays {
		if path := s.plays[i].Path; !slices.Contains(used, path) {
			used = append(used, path)
		}
	}
	slices.Sort(used)
	return used
}

func (c *checker) isRelay(id string) bool {
	return slices.ContainsFunc(c.scenario.Relays, func(r scenario.Relay) bool { return r.ID == id })
}

// route returns the core links of a path as the records name it, or false if the scenario has no such path.
func (c *checker) route(s *stream, path string) ([]hop, bool) {
	nodes := []string{s.sender.ID}
	if path != "direct" {
		for _, id := range relaysOf(path) {
			if !c.isRelay(id) {
				return nil, false
			}
			nodes = append(nodes, id)
		}
	}
	return coreHops(c.scenario, append(nodes, s.receiver.ID)...)
}

func (c *checker) paths(s *stream) {
	for _, path := range s.usedPaths() {
		if _, ok := c.route(s, path); !ok {
			c.breaks("failover", "%v: played over '%s', which the scenario does not have", s, path)
		}
	}
}

// eventsApplied makes sure that the run did not skip its faults.
func (c *checker) eventsApplied(streams []*stream) {
	anyDirect := slices.ContainsFunc(streams, func(s *stream) bool { return slices.Contains(s.usedPaths(), "direct") })
	for _, wanted := range c.scenario.Events {
		kind, _ := wanted.Target.Split()
		mayMiss := kind == scenario.RelayOf && anyDirect || wanted.Do == scenario.Surge || wanted.Do == scenario.Hangup
		if !slices.ContainsFunc(c.faults, func(f fault) bool {
			return f.Do == wanted.Do && (len(f.Hit) > 0 || mayMiss) && math.Abs(f.t-seconds(wanted.At)) < 0.5
		}) {
			c.breaks("run", "%s at %v was not applied", wanted.Do, wanted.At)
		}
	}
}
