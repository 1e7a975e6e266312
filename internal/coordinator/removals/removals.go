// Package removals is one coordinator's memory of who has been put out of a call.
//
// The report store is what makes a removal last. But a coordinator sets up calls while its disk is full or
// hangs, or there is no leader, and must keep removed parties out all the same. So each also follows every
// other's list. Removals only add up, and in any order, so that needs no leader. Relays follow the lists too.
package removals

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/harborline/harborline/internal/protocol/meet"
)

// pageSize is about 100 kB.
const pageSize = 1000

// A Page is what follows a cursor.
type Page struct {
	Removals []meet.Removal `json:"removals"`
	Next     meet.Cursor    `json:"next"`
	More     bool           `json:"more,omitempty"`
	// Complete says that the list is, and that this is its end.
	Complete bool `json:"complete,omitempty"`
}

type entry struct {
	seq uint64
	meet.Removal
}

// A List is safe for concurrent use.
type List struct {
	apply func(meet.Removal)
	boot  uint64

	mu       sync.Mutex
	entries  []entry
	known    map[meet.Removal]bool
	seq      uint64
	complete bool
	// None is kept whose Until is before forgotten. soonest is no later than any entry's Until.
	forgotten, soonest int64
	// followed is how far each follower has got. changed is closed when that or the list changes.
	followed map[int]uint64
	changed  chan struct{}
}

// New returns an empty list, which applies each removal that is added.
func New(apply func(meet.Removal)) *List {
	return &List{apply: apply, boot: rand.Uint64(), known: map[meet.Removal]bool{}, followed: map[int]uint64{}, changed: make(chan struct{})}
}

// Has reports whether n removals are kept that are dated after a second.
func (l *List) Has(n int, after int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	spare := len(l.entries) - n
	for i := 0; spare >= 0 && i < len(l.entries); i++ {
		if l.entries[i].At <= after {
			spare--
		}
	}
	return spare >= 0
}

// Add applies the removals that are new, and returns a number to give Await.
func (l *List) Add(removals ...meet.Removal) (seq uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range removals {
		if !l.known[r] && r.Until >= l.forgotten {
			l.apply(r)
			l.seq, l.soonest = l.seq+1, min(l.soonest, r.Until)
			l.entries, l.known[r] = append(l.entries, entry{l.seq, r}), true
			l.announce()
		}
	}
	return l.seq
}

// MarkComplete says that the list has the removals from before it was made.
func (l *List) MarkComplete() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.complete = true
	l.announce()
}

func (l *List) announce() {
	close(l.changed)
	l.changed = make(chan struct{})
}

// Forget drops what has expired by a date, in seconds.
func (l *List) Forget(date int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.forgotten = date; date <= l.soonest {
		return
	}
	l.soonest = math.MaxInt64
	l.entries = slices.DeleteFunc(l.entries, func(e entry) bool {
		if e.Until < date {
			delete(l.known, e.Removal)
		} else {
			l.soonest = min(l.soonest, e.Until)
		}
		return e.Until < date
	})
}

// After returns what follows a cursor. One from another list stands for the start.
func (l *List) After(c meet.Cursor) Page {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.Boot != l.boot {
		c = meet.Cursor{Boot: l.boot}
	}
	first, _ := slices.BinarySearchFunc(l.entries, c.Seq+1, func(e entry, seq uint64) int { return cmp.Compare(e.seq, seq) })
	page := Page{Next: c}
	for _, e := range l.entries[first:] {
		if page.More = len(page.Removals) == pageSize; page.More {
			return page
		}
		page.Removals, page.Next.Seq = append(page.Removals, e.Removal), e.seq
	}
	page.Next.Seq, page.Complete = l.seq, l.complete
	return page
}

// A Follower is another coordinator, and how far it has got with this list. To ask is to say that all before the cursor is in force there.
type Follower struct {
	ID int `json:"id"`
	meet.Cursor
	// Complete is as in its last page.
	Complete bool `json:"complete,omitempty"`
}

// Next is After, once there is news for a follower or ctx has ended.
func (l *List) Next(ctx context.Context, f Follower) Page {
	if f.Boot != l.boot {
		f.Seq = 0
	}
	l.mu.Lock()
	l.followed[f.ID] = f.Seq
	l.announce()
	l.mu.Unlock()
	l.until(ctx, func() bool { return l.seq > f.Seq || l.complete && !f.Complete })
	return l.After(f.Cursor)
}

// Await waits until some followers have all up to seq, or ctx ends. It returns those that have not.
func (l *List) Await(ctx context.Context, seq uint64, followers []int) (unreached []int) {
	unreached = slices.Clone(followers)
	l.until(ctx, func() bool {
		unreached = slices.DeleteFunc(unreached, func(id int) bool { return l.followed[id] >= seq })
		return len(unreached) == 0
	})
	return unreached
}

func (l *List) until(ctx context.Context, done func() bool) {
	for {
		l.mu.Lock()
		ok, changed := done(), l.changed
		l.mu.Unlock()
		if ok {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
