package roster

import (
	"cmp"
	"slices"
	"time"
)

// Most foundings lose nothing, but that is known only once the gap is settled. So an event notes what its doubt
// rests on, and whoever reads it asks what has become of that. The log is applied as by a release that does not ask.

// mostDoubted stays are told apart. Past that, all from before the gap are in doubt.
const mostDoubted = 1 << 16

// A Point is an entry's place in one history's log. Its zero value is unknown.
type Point struct{ Term, Index uint64 }

func (p Point) after(o Point) bool {
	return cmp.Or(cmp.Compare(p.Term, o.Term), cmp.Compare(p.Index, o.Index)) > 0
}

// Reach notes the place of the entries that are applied next.
func (s *State) Reach(p Point) { s.at = p }

// Succeeds reports whether this history's founder had all that another state has applied. It then returns a test for that state's later entries.
// One that comes no later than the founder's last was either in the founder's log, or never committed.
func (s *State) Succeeds(old *State) (lacks func(Point) bool, ok bool) {
	end := s.Missing.endOf(old.Founded)
	known := end != Point{} && (old.at != Point{} || old.Missing.Idle) // a history's first snapshot is from before any entry
	return func(p Point) bool { return p.after(end) }, known && !old.at.after(end)
}

func (m Missing) endOf(history time.Duration) Point {
	if history == m.Earlier {
		return m.End
	} else if i := slices.IndexFunc(m.Ends[:], func(e historyEnd) bool { return e.History == history }); i >= 0 {
		return m.Ends[i].End
	}
	return Point{}
}

// doubt notes the numbers of some stays whose leaves another disk had.
func (s *State) doubt(stays []uint64) {
	if s.Doubted = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Doubted, stays)))); len(s.Doubted) > mostDoubted {
		s.Doubted, s.Lacked = nil, max(s.Lacked, s.Missing.Until)
	}
}

// Findings are what a roster has learnt of its gaps. They are never changed.
type Findings struct {
	// open is the end of a gap that is not settled, and hopeful says that it may yet close.
	open, lacked time.Duration
	hopeful      bool
	doubted      []uint64
}

// Findings returns them as they are now.
func (s *State) Findings() Findings {
	return Findings{s.Missing.Until, s.Lacked, s.Missing.Earlier != 0, s.Doubted}
}

// Review returns an event as it should be told now, and whether it is unsure but may yet be cleared.
func (f Findings) Review(e Event) (_ Event, pending bool) {
	if _, doubted := slices.BinarySearch(f.doubted, e.Stay); doubted && e.Left != "" {
		e.Unsure = true
	} else if e.Since > f.lacked {
		e.Unsure = e.Since <= f.open
		pending = e.Unsure && f.hopeful
	}
	return e, pending
}
