// Package removals keeps the list of who has been put out of a call, on every coordinator's disk.
//
// Removals only add up, and in any order, so they need no leader. Each coordinator
// follows every other's list, and adds to its own what it lacks.
package removals

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/sys/durable"
)

const (
	// pageSize is about 100 kB.
	pageSize = 1000
	// tidyEvery is how often what has expired is dropped from the list and the file.
	tidyEvery = time.Hour
)

// Listener is the Follower of one that saves nothing, and so does not count.
const Listener = -1

// A Cursor is how far a follower has got with one List.
type Cursor struct {
	// Follower is its id. Boot tells one process's numbering from the next.
	Follower int    `json:"follower"`
	Boot     uint64 `json:"boot"`
	Seq      uint64 `json:"seq"`
}

// A Page is what follows a Cursor.
type Page struct {
	Removals []meet.Removal `json:"removals"`
	Next     Cursor         `json:"next"`
	More     bool           `json:"more,omitempty"`
}

type entry struct {
	seq uint64
	meet.Removal
}

// A List is one coordinator's copy. It is safe for concurrent use.
type List struct {
	path  string
	apply func(meet.Removal)
	boot  uint64

	mu      sync.Mutex
	entries []entry
	known   map[meet.Removal]bool
	seq     uint64
	// soonest is no later than any entry's Until.
	soonest int64
	// followed is how far each follower has got. changed is closed when that or the list grows.
	followed map[int]uint64
	changed  chan struct{}

	// The file has the entries up to saved. It is rewritten at tidyAt, or if an append may have been torn.
	disk   sync.Mutex
	saved  uint64
	tidyAt time.Time
}

// Open applies what the file holds, and later each removal that is added. The List can be used whatever the error.
func Open(path string, apply func(meet.Removal)) (*List, error) {
	l := &List{path: path, apply: apply, boot: rand.Uint64(), known: map[meet.Removal]bool{}, followed: map[int]uint64{}, changed: make(chan struct{})}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	for line := range bytes.Lines(text) {
		var r meet.Removal
		if json.Unmarshal(line, &r) == nil { // or it is torn, and was never acknowledged
			l.remember(r)
		}
	}
	return l, err
}

// Len is how many removals are kept. It forgets those that have expired, since nothing is added to a full list, and so nothing else would.
func (l *List) Len() int {
	l.forget(time.Now().Unix())
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.entries)
}

func (l *List) remember(r meet.Removal) (seq uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.known[r] && r.Until >= time.Now().Unix() {
		l.apply(r)
		l.seq, l.soonest = l.seq+1, min(l.soonest, r.Until)
		l.entries, l.known[r] = append(l.entries, entry{l.seq, r}), true
		l.announce()
	}
	return l.seq
}

func (l *List) announce() {
	close(l.changed)
	l.changed = make(chan struct{})
}

// Add applies removals at once, and returns when they are on this disk, with a number to give Await.
func (l *List) Add(removals ...meet.Removal) (seq uint64, _ error) {
	seq, _ = l.Hear(removals...)
	return seq, l.save(seq)
}

// Hear applies removals, and leaves them for a later Add to save. It never fails or waits.
func (l *List) Hear(removals ...meet.Removal) (seq uint64, _ error) {
	for _, r := range removals {
		seq = l.remember(r)
	}
	return seq, nil
}

// Text returns a file that Open can read.
func (l *List) Text() []byte {
	all, _ := l.after(0, -1)
	return lines(all)
}

func lines(removals []meet.Removal) []byte {
	var text bytes.Buffer
	for _, r := range removals {
		json.NewEncoder(&text).Encode(r)
	}
	return text.Bytes()
}

// save writes all that is unsaved, so that those who waited for the lock share one fsync.
func (l *List) save(upTo uint64) error {
	l.disk.Lock()
	defer l.disk.Unlock()
	if upTo <= l.saved {
		return nil
	}
	from, write := l.saved, appendFile
	if now := time.Now(); !now.Before(l.tidyAt) {
		l.forget(now.Unix())
		from, write, l.tidyAt = 0, durable.WriteFile, now.Add(tidyEvery)
	}
	unsaved, last := l.after(from, -1)
	if err := write(l.path, lines(unsaved)); err != nil {
		l.tidyAt = time.Time{}
		return err
	}
	l.saved = last
	return nil
}

func appendFile(path string, text []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = f.Write(text)
	return errors.Join(err, f.Sync(), f.Close())
}

func (l *List) forget(now int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now <= l.soonest {
		return
	}
	l.soonest = math.MaxInt64
	l.entries = slices.DeleteFunc(l.entries, func(e entry) bool {
		if e.Until < now {
			delete(l.known, e.Removal)
		} else {
			l.soonest = min(l.soonest, e.Until)
		}
		return e.Until < now
	})
}

// after returns the removals that follow seq, and the last one's number. If most is not negative, it bounds them.
func (l *List) after(seq uint64, most int) (found []meet.Removal, last uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	first, _ := slices.BinarySearchFunc(l.entries, seq+1, func(e entry, seq uint64) int { return cmp.Compare(e.seq, seq) })
	for _, e := range l.entries[first:] {
		if len(found) == most {
			return found, last
		}
		found, last = append(found, e.Removal), e.seq
	}
	return found, l.seq
}

// Next waits for removals after a follower's cursor, until ctx ends. To ask is to say that all before it is on the follower's disk.
func (l *List) Next(ctx context.Context, c Cursor) Page {
	first := c.Boot != l.boot // it is answered at once, since the follower may be waiting to know that it has all
	if first {
		c.Boot, c.Seq = l.boot, 0
	}
	l.mu.Lock()
	l.followed[c.Follower] = c.Seq
	l.announce()
	l.mu.Unlock()
	l.until(ctx, func() bool { return first || l.seq > c.Seq })
	page := Page{Next: c}
	page.Removals, page.Next.Seq = l.after(c.Seq, pageSize)
	page.More = len(page.Removals) == pageSize
	return page
}

// Await reports whether this many followers have all up to seq, before ctx ends.
func (l *List) Await(ctx context.Context, seq uint64, followers int) bool {
	return l.until(ctx, func() bool {
		have := 0
		for follower, reached := range l.followed {
			if follower != Listener && reached >= seq {
				have++
			}
		}
		return have >= followers
	})
}

func (l *List) until(ctx context.Context, done func() bool) bool {
	for {
		l.mu.Lock()
		ok, changed := done(), l.changed
		l.mu.Unlock()
		if ok {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}
