package recorder

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/endpoint"
)

// startWithin is longer than a track takes to be asked for, and to begin with a key frame.
const startWithin = 2 * time.Second

// An account works out what a file lacks, from who was in the call and what was kept. It does no I/O, and is safe for concurrent use.
type account struct {
	mu    sync.Mutex
	began time.Time
	// looked is when it last did, and woke when it last did after being held up.
	looked, woke time.Time
	visit        visit
	// tracks are those of the visit's people. absent has the others, for as long as they were known to be in the call.
	tracks map[sourceID]*losses
	absent map[string]absence
	// unheard has, by title, when each person was not. A track that was sent only then may never be told of.
	unheard map[string]*losses
	apart   bool
	// known is as in a Result, for the files before this one.
	known map[string]int
}

// An absence is the time for which a party was listed but not recorded.
type absence struct {
	span
	// heard says that it has shown life, here or to another party, and unheard that all the others have said that they have not.
	heard, unheard bool
}

func newAccount(now time.Time) *account {
	c := &account{known: map[string]int{}}
	c.begin(now)
	return c
}

// begin starts on a file.
func (c *account) begin(now time.Time) {
	next := visit{heard: now, people: map[string]*person{}, earlier: c.visit.people}
	if c.visit.early() {
		next.since, next.overran, next.waits = c.visit.since, c.visit.overran, c.visit.deserted(now)
	}
	c.began, c.visit = now, next
	c.tracks, c.absent, c.unheard = map[sourceID]*losses{}, map[string]absence{}, map[string]*losses{}
}

// look takes the attendance, a few times a second.
func (c *account) look(now time.Time, all []endpoint.Attendee) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(later(c.looked, c.began)) >= longGap {
		c.woke = now
	}
	c.looked = now
	in, out := c.visit.look(now, all)
	for _, a := range out {
		if a.Unmet && a.Stayed < meetWithin {
			continue
		}
		s, ok := c.absent[a.Party]
		if !ok {
			s.from = later(now.Add(-a.Stayed), c.began)
		}
		redialled := now.Add(-a.Stayed).Sub(s.from) > longGap
		alive := !a.Unmet || a.Undated || redialled
		c.absent[a.Party] = absence{span{s.from, now}, s.heard || a.Heard || alive, s.unheard || a.Unheard}
	}
	for _, a := range in {
		if s, ok := c.absent[a.Party]; ok && now.Sub(s.from) < a.Stayed+longGap {
			delete(c.absent, a.Party) // its tracks are due from when it dialled
		}
		p := c.visit.people[a.Party]
		c.hear(now, p)
		for _, s := range a.Sources {
			changed := now.Add(-s.For)
			l := c.track(p, s.Track, s.Kind)
			if l.listed.IsZero() {
				l.since, l.off = later(later(p.unseenSince(s.On, changed), c.began), l.covered), false
				l.covered = later(l.covered, c.began)
			}
			if s.OnAt != 0 && s.OnAt != l.onAt {
				l.wentOn(now.Add(s.OnAt - a.Stayed))
			}
			l.onAt = s.OnAt
			l.told(s.On, changed, p.heard, c.woke)
			l.listed = now
		}
	}
	for _, l := range slices.AppendSeq(slices.Collect(maps.Values(c.tracks)), maps.Values(c.unheard)) {
		if l.settle(now.Add(-verdictWithin)); l.listed.Before(now) {
			l.end(now)
		}
	}
}

// hear notes that a person is listed, and when it was last heard.
func (c *account) hear(now time.Time, p *person) {
	if c.unheard[p.title] == nil {
		c.unheard[p.title] = new(losses)
	}
	l := c.unheard[p.title]
	if l.listed.IsZero() {
		l.since = later(later(p.heardBefore, c.began), l.covered)
	}
	l.pass(p.heard)
	l.listed = now
}

// track returns a person's.
func (c *account) track(p *person, name string, kind harborline.Kind) *losses {
	id := sourceOf(p.title, name, kind)
	if c.tracks[id] == nil {
		c.tracks[id] = new(losses)
	}
	return c.tracks[id]
}

// title returns what to call a frame's sender, or nothing if it is not of the visit.
func (c *account) title(f harborline.Frame) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.visit.of(f.From, f.Stay); p != nil {
		return p.title
	}
	return ""
}

// expects reports whether a frame's track was in the last attendance. If not, take that again before the frame.
func (c *account) expects(f harborline.Frame) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.visit.of(f.From, f.Stay)
	return p != nil && !c.track(p, f.Track, f.Kind).listed.IsZero()
}

// keep notes a frame that is in the file.
func (c *account) keep(f harborline.Frame) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.track(c.visit.people[f.From], f.Track, f.Kind).keep(f)
}

// note takes the few events that add to the attendance.
func (c *account) note(e harborline.Event) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch e := e.(type) {
	case harborline.Apart:
		c.apart = true
	case harborline.Lost:
		if p := c.visit.of(e.From, e.Stay); p != nil && e.Why == "skipped" {
			c.track(p, e.Track, e.Kind).skip(e.Stay, e.Frame)
		}
	}
}

// over says why the recording should end, or nothing.
func (c *account) over(now time.Time, idle time.Duration) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.visit.over(now, idle)
}

// doubts reports whether what follows must not be in this file, but may belong in the recording.
func (c *account) doubts() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.visit.turns(c.looked)
}

// close states what a file lacks, up to the last look, and goes on to the next. The file begins at zero.
func (c *account) close(zero time.Time) Result {
	c.mu.Lock()
	defer c.mu.Unlock()
	if zero.IsZero() {
		zero = c.began
	}
	defer c.begin(c.looked)
	var newest int64
	for _, p := range c.visit.people {
		newest = max(newest, p.newest)
	}
	r := Result{Early: c.visit.early(), Late: wellBefore(c.visit.since, newest), known: c.known}
	for id, l := range c.tracks {
		l.end(l.listed)
		l.settle(l.last.at.Add(verdictWithin))
		if lacks := l.describe(id.kind, zero); lacks != "" {
			r.Lost = append(r.Lost, fmt.Sprintf("%s's %s lacks %s", id.who, id.track, lacks))
		}
		if l.last.at.IsZero() && l.wasOn >= startWithin {
			r.Omitted = append(r.Omitted, id.String())
		}
	}
	for party, p := range c.visit.people {
		r.known[party] += min(p.stays, math.MaxInt-r.known[party])
		if c.visit.isLast(p.earliest) || wellBefore(p.earliest, newest) {
			r.Overran = append(r.Overran, party)
		}
	}
	slices.Sort(r.Overran)
	for party, s := range c.absent {
		if party == c.visit.unsure {
			r.Lost = append(r.Lost, fmt.Sprintf("%s may have come for the next visit, and so is not in this file (%s)", party, s.in(zero)))
			continue
		}
		if party == c.visit.next {
			r.Lost = append(r.Lost, party+" came for the next visit, and so was not recorded")
		} else if c.visit.endedBefore(s.from) {
			r.Lost = append(r.Lost, party+" came after everybody had left, and so was not recorded")
		} else if fromStart := s.from.Before(c.visit.began.Add(longGap)); fromStart && s.unheard && !s.heard {
			r.Lost = append(r.Lost, fmt.Sprintf("%s was listed, but nobody in the call heard it (%s), as when it has crashed", party, s.in(zero)))
			continue // the report may know of a later stay
		} else if r.Lost = append(r.Lost, fmt.Sprintf("%s was in the call, but was not recorded (%s), unless it had crashed and was only still listed", party, s.in(zero))); r.known[party] == 0 {
			r.Omitted = append(r.Omitted, party)
		}
		r.known[party] = math.MaxInt
	}
	if c.apart {
		r.Omitted = append(r.Omitted, "those whom an expired token kept from the recorder")
	}
	slices.Sort(r.Lost)
	for _, who := range slices.Sorted(maps.Keys(c.unheard)) {
		l := c.unheard[who]
		if l.end(l.listed); l.lacks > 0 {
			r.Lost = append(r.Lost, fmt.Sprintf("any other track of %s's lacks %s", who, l.describe(harborline.Video, zero)))
		}
	}
	slices.Sort(r.Omitted)
	return r
}

// Complete adds the stays that only the recorder's report knows of, since they came and went while it was cut off.
func (r *Result) Complete(report harborline.Report) {
	type stay struct {
		party   string
		meeting uint32
	}
	stays, frames, played := map[string]int{}, map[stay]int{}, map[stay]int{}
	for _, l := range report.Ledgers {
		if s := (stay{l.From, l.Meeting}); l.To == report.Party {
			frames[s], played[s] = max(frames[s], l.Captured+l.Unheard), played[s]+l.Played
		}
	}
	for s := range frames {
		stays[s.party]++
	}
	for s, n := range frames {
		unseen := played[s] == 0 && stays[s.party] > r.known[s.party]
		if unseen && n >= int(startWithin/soundTick) {
			r.Omitted = append(r.Omitted, s.party)
		}
	}
	slices.Sort(r.Omitted)
	r.Omitted = slices.Compact(r.Omitted)
}
