package throng

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// An Outcome is what has become of one stay. Its times are in Unix milliseconds, and 0 for what has not happened.
type Outcome struct {
	Stay    uint64 `json:"stay,string"`
	Dialled int64  `json:"dialled"`
	Placed  int64  `json:"placed,omitempty"`
	// Ended is when it hung up, or when the backend asked for its call to be ended.
	Ended int64 `json:"ended,omitempty"`
	Filed int64 `json:"filed,omitempty"`
	Acked int64 `json:"acked,omitempty"`
}

var errConcluded = errors.New("the outcomes have been taken")

// A logbook has a Site's Outcomes. Each has its own lock: in a process that is short of CPU, thousands of parties would queue for a shared one.
type logbook struct {
	entries   sync.Map // whose keys are *entry
	concluded atomic.Bool
}

type entry struct {
	book *logbook
	mu   sync.Mutex
	Outcome
}

func (b *logbook) add(stay uint64) *entry {
	e := &entry{book: b, Outcome: Outcome{Stay: stay, Dialled: time.Now().UnixMilli()}}
	b.entries.Store(e, nil)
	return e
}

// stamp sets one of its times, unless that is set or it is too late. It reports whether the Outcome has that time.
func (e *entry) stamp(at *int64) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if *at == 0 && !e.book.concluded.Load() {
		*at = time.Now().UnixMilli()
	}
	return *at != 0
}

// Conclude returns an Outcome for each Line that was ever dialled. No party then begins to leave or to file,
// so the Outcomes stay true while the listing and the webhooks are held against them.
func (s *Site) Conclude() (all []Outcome) {
	s.logbook.concluded.Store(true)
	for key := range s.logbook.entries.Range {
		e := key.(*entry)
		e.mu.Lock()
		all = append(all, e.Outcome)
		e.mu.Unlock()
	}
	return all
}
