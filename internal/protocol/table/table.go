package table

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

const (
	// ReportEvery is how often a relay tells each coordinator its state.
	ReportEvery = 500 * time.Millisecond
	// SilentAfter is how long after its last entry arrived a relay counts as
	// unusable. It stays listed, last, since it may be the coordinator that is cut off.
	SilentAfter = 3 * time.Second
	// ForgetAfter is when a silent relay has left the fleet.
	ForgetAfter = 10 * time.Minute
	// probation is how long a relay that came back takes to regain its full
	// share of new calls. It doubles with each further lapse, up to maxLapses,
	// and a relay that lasts for ForgetAfter is forgiven.
	probation = 10 * time.Second
	maxLapses = 5
	// A call keeps its short list for about horizon, so rings are drawn for the load by then.
	trend, horizon = 10 * time.Second, 5 * time.Minute
	// maxRelays bounds the memory that the table can be made to use.
	maxRelays = 4096
)

// ErrFull is returned for a new relay when the table has no room for one.
var ErrFull = errors.New("the table holds as many relays as it can")

type row struct {
	Entry
	heard, returned time.Duration
	lapses          int
	// lately is Calls, averaged over about trend.
	lately float64
	timing timing
}

// A Table keeps each relay's newest entry. Ages are measured from arrival, so
// the relays' clocks do not matter. The zero Table is empty and ready. It is not safe for concurrent use.
type Table struct {
	rows []row // by ID
}

// Put takes an entry that arrived at now, from a relay whose identity the
// caller has checked. One that is older than the table's is ignored.
func (t *Table) Put(now time.Duration, e Entry) error {
	if err := e.check(); err != nil {
		return err
	}
	e.Load, e.Advice, e.Strain = e.Sane(), Advice{}, e.Strain.known()
	i, found := t.find(e.ID)
	if found {
		t.rows[i].update(now, e)
		return nil
	}
	if len(t.rows) >= maxRelays {
		return ErrFull
	}
	t.rows = slices.Insert(t.rows, i, row{Entry: e, heard: now, lately: float64(e.Calls)})
	return nil
}

func (t *Table) find(id string) (int, bool) {
	return slices.BinarySearchFunc(t.rows, id, func(r row, id string) int { return cmp.Compare(r.ID, id) })
}

// Remove forgets a relay at once.
func (t *Table) Remove(id string) {
	t.rows = slices.DeleteFunc(t.rows, func(r row) bool { return r.ID == id })
}

func (r *row) update(now time.Duration, e Entry) {
	// After a silence any entry counts, or a relay whose Boot went backwards would be shut out.
	silent := now-r.heard > SilentAfter
	if !silent && cmp.Or(cmp.Compare(e.Boot, r.Boot), cmp.Compare(e.Seq, r.Seq)) < 0 {
		return
	}
	if silent || e.Boot != r.Boot {
		if now-r.returned > ForgetAfter {
			r.lapses = 0
		}
		r.returned, r.lapses, r.timing = now, min(r.lapses+1, maxLapses), timing{}
	}
	r.lately += min(float64(now-r.heard)/float64(trend), 1) * (float64(e.Calls) - r.lately)
	r.Entry, r.heard = e, now
}

// Entries lists the relays by ID. A silent one has no Health, and one that came back lately or is Unreached is partly shunned.
func (t *Table) Entries(now time.Duration) []Entry {
	t.rows = slices.DeleteFunc(t.rows, func(r row) bool { return now-r.heard > ForgetAfter })
	entries := make([]Entry, len(t.rows))
	for i, r := range t.rows {
		if now-r.heard > SilentAfter {
			r.Health = 0
		}
		if r.lapses > 0 {
			served := float64(now-r.returned) / float64(probation<<(r.lapses-1))
			r.Shun = coarse(maxShun * max(1-served, 0))
		}
		if r.Unreached { // it may be only the coordinator that cannot reach it, so calls still get it before any further away
			r.Shun = maxShun
		}
		r.growth = (float64(r.Calls) - r.lately) * float64(horizon/trend)
		r.Lagging = t.lags(now, &t.rows[i])
		entries[i] = r.Entry
	}
	return entries
}
