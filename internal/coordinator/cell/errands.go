package cell

import (
	"errors"
	"sync"
	"time"
)

// If each party took the lock for itself, the lock would be handed to a sleeper each time, and be idle while that one woke.
// So those that find another party there leave their work, and one goroutine does it in batches.

const (
	// errandsAtOnce are about a millisecond's work, which is how long the log and the relays then wait for the lock.
	errandsAtOnce = 64
	// With mostErrands waiting, Greet takes no more Hellos. Each that it has taken has one errand at a time.
	mostErrands = 64 * errandsAtOnce
)

// ErrBusy is returned for a Hello that would only lengthen the queue for the lock, or would be held on a crowded Line.
var ErrBusy = errors.New("this coordinator has too much to do")

// An errand is a party's work under the lock.
type errand struct {
	do       func()
	came     time.Time
	done     chan struct{}
	panicked any
}

type errands struct {
	mu      sync.Mutex
	waiting []*errand
	// since is when the oldest of those in hand came. It is zero if nobody is running any.
	since time.Time
}

// forParty runs a function under the lock.
func (c *Cell) forParty(do func()) {
	all, now := &c.errands, time.Now()
	all.mu.Lock()
	if all.since.IsZero() {
		all.since = now
		all.mu.Unlock()
		defer func() {
			if batch := all.next(); batch != nil {
				go c.runErrands(batch)
			}
		}()
		c.mu.Lock()
		defer c.mu.Unlock()
		do()
		return
	}
	e := &errand{do: do, came: now, done: make(chan struct{})}
	all.waiting = append(all.waiting, e)
	all.mu.Unlock()
	if <-e.done; e.panicked != nil {
		panic(e.panicked) // which ends one request, and not the process
	}
}

// next returns a batch, or nil if whoever was running them is to stop.
func (all *errands) next() (batch []*errand) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.waiting) == 0 {
		all.waiting, all.since = nil, time.Time{}
		return nil
	}
	n := min(len(all.waiting), errandsAtOnce)
	batch, all.waiting, all.since = all.waiting[:n:n], all.waiting[n:], all.waiting[0].came
	return batch
}

func (c *Cell) runErrands(batch []*errand) {
	for ; batch != nil; batch = c.errands.next() {
		c.mu.Lock()
		for _, e := range batch {
			e.run()
		}
		c.mu.Unlock()
		for _, e := range batch {
			close(e.done)
		}
	}
}

func (e *errand) run() {
	defer func() { e.panicked = recover() }()
	e.do()
}

// A Backlog is the parties' work that waits for the lock.
type Backlog struct {
	Waiting int
	Oldest  time.Duration
}

// Backlog does not itself need the lock.
func (c *Cell) Backlog() (b Backlog) {
	all := &c.errands
	all.mu.Lock()
	defer all.mu.Unlock()
	if !all.since.IsZero() {
		b = Backlog{len(all.waiting), time.Since(all.since)}
	}
	return b
}

// Yield returns once the parties' work that was waiting has been done, if there was more than one batch of it.
func (c *Cell) Yield() {
	if c.Backlog().Waiting > errandsAtOnce {
		c.forParty(func() {})
	}
}
