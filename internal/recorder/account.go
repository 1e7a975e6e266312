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
	mu sync.Mutex
	// started is when the recording did, and began when this file did.
	started, began time.Time
	// looked is when it last did, and woke when it last did after being held up.
	looked, woke time.Time
	visit        visit
	// tracks are those of the visit's people. absent has the others, for as long as they were known to be in the call.
	tracks map[sourceID]*losses
	absent map[string]absence
	// unheard has, by title, when each person was not. A track that was sent only then may never be told of.
	unheard map[string]*losses
	apart   bool
	// known is as in a Result. met has each party's latest stay that is in any file, and when that file began.
	known map[string]int
	met   map[string]meeting
}

type meeting struct {
	stay int
	file time.Time
}

// An absence is the time for which a party was listed but not recorded.
type absence struct {
	span
	// heard says that it has shown life, here or to another party, and unheard that all the others have said that they have not.
	heard, unheard bool
}

func newAccount(now time.Time) *account {
	c := &account{started: now, known: map[string]int{}, met: map[string]meeting{}}
	c.begin(now)
	return c
}

// begin starts on a file.
func (c *account) begin(now time.Time) {
	own := errand{since: c.visit.since, waits: c.visit.early() && c.visit.deserted(now)}
	c.began, c.visit = now, visit{errand: own, heard: now, people: map[string]*person{}}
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
		if (a.Unmet || a.Undated) && a.Stayed < meetWithin {
			continue
		}
		s, ok := c.absent[a.Party]
		if !ok {
			s.from = later(now.Add(-a.Stayed), c.began)
		}
		redialled := now.Add(-a.Stayed).Sub(s.from) > longGap
		alive := !a.Unmet || redialled
		c.absent[a.Party] = absence{span{s.from, now}, s.heard || a.Heard || alive, s.unheard || a.Unheard}
	}
	for _, a := range in {
		if s, ok := c.absent[a.Party]; ok && now.Sub(s.from) < a.Stayed+longGap {
			delete(c.absent, a.Party) // its tracks are due from when it dialled
		}
		p, due := c.visit.people[a.Party], c.meet(a)
		c.hear(now, p, due)
		for _, s := range a.Sources {
			changed := now.Add(-s.For)
			l := c.track(p, s.Track, s.Kind)
			if l.listed.IsZero() {
				l.since, l.off = later(later(p.unseenSince(s.On, changed), due), l.covered), false
				l.covered = later(l.covered, due)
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

// meet counts a stay once, and returns the earliest that this file answers for it. That is before the file began, if no other has it.
func (c *account) meet(a endpoint.Attendee) (due time.Time) {
	if m, ok := c.met[a.Party]; !ok || m.stay != a.Stay {
		c.met[a.Party] = meeting{a.Stay, c.began}
		c.known[a.Party] += min(1, math.MaxInt-c.known[a.Party])
	} else if !m.file.Equal(c.began) {
		return c.began
	}
	return c.started
}

// hear notes that a person is listed, and when it was last heard.
func (c *account) hear(now time.Time, p *person, due time.Time) {
	if c.unheard[p.title] == nil {
		c.unheard[p.title] = new(losses)
	}
	l := c.unheard[p.title]
	if l.listed.IsZero() {
		l.since = later(later(p.heardBefore, due), l.covered)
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

// title returns what to call a frame's sender, or nothing if it is not in this file.
func (c *account) title(f harborline.Frame) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.visit.of(f.From, f.Stay); p != nil && c.visit.next == "" {
		return p.title
	}
	return ""
}

// expects reports whether a frame's track was in the last attendance, and its sender has not been away since. If not, take that again before the frame.
func (c *account) expects(f harborline.Frame) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.visit.of(f.From, f.Stay)
	there := p != nil && f.At.Sub(p.heard) < awayAfter
	return there && !c.track(p, f.Track, f.Kind).listed.IsZero()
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

// people returns those of this file. They are not changed once it has been closed.
func (c *account) people() map[string]*person {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.visit.people
}

// turns reports whether what follows must not be in this file, but belongs in the recording.
func (c *account) turns() bool {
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
		newest = max(newest, p.claim)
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
		if wellBefore(p.claim, max(c.visit.since, newest)) {
			r.Overran = append(r.Overran, party)
		}
	}
	slices.Sort(r.Overran)
	if c.visit.next != "" {
		r.Lost = append(r.Lost, c.visit.next+" came for the next visit, and so was not recorded")
	}
	for party, s := range c.absent {
		if slices.Contains(c.visit.newcomers, party) { // the next file answers for it, if there is one
			continue
		}
		if fromStart := s.from.Before(c.visit.began.Add(longGap)); fromStart && s.unheard && !s.heard {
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
