package scenario

import (
	"sort"
	"time"
)

// A Trace is a link's conditions over time. It has at least two rows, and the
// first is at zero. The last only marks the end, after which the trace repeats.
type Trace struct{ Rows []Row }

// A Row holds from its time until the next row's.
type Row struct {
	At time.Duration
	Conditions
}

// Length is the time after which the trace repeats.
func (tr *Trace) Length() time.Duration { return tr.Rows[len(tr.Rows)-1].At }

// At returns the conditions at t, and the time until which they hold.
func (tr *Trace) At(t time.Duration) (c Conditions, until time.Duration) {
	into := t % tr.Length()
	next := sort.Search(len(tr.Rows), func(i int) bool { return tr.Rows[i].At > into })
	return tr.Rows[next-1].Conditions, t - into + tr.Rows[next].At
}
