package driver

import (
	"sync"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
)

const (
	// unheardBacklog keeps the start of a call for a listener that comes a little late.
	unheardBacklog = 1 << 10
	// heardBacklog holds the rulings on four minutes of three senders' frames,
	// which come at once after a suspend.
	heardBacklog = 1 << 16
	// messageBacklog, in bytes, is two minutes of all that three channels can carry. Only a peer that cheats is quicker.
	messageBacklog = 16 << 20
)

// Events is a queue between the endpoint, which must never wait, and the
// application. When full, it drops the oldest. The zero value is ready.
type Events struct {
	mu      sync.Mutex
	changed sync.Cond
	queue   []stamped
	bytes   int // of the messages in it
	heard   bool
	// expected says that a message has come, so there ought to be a listener.
	expected bool
	closed   bool
}

type stamped struct {
	at    time.Time
	event event.Event
	// more is how many Lost frames follow this one in a run. A long mute is ruled on all at once.
	more uint32
}

// Add appends an event that happened now.
func (q *Events) Add(e event.Event) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed {
		return
	}
	if m, ok := e.(event.Message); ok {
		q.expected, q.bytes = true, q.bytes+len(m.Data)
	}
	if lost, ok := e.(event.Lost); ok && q.heard && len(q.queue) > 0 {
		last := &q.queue[len(q.queue)-1]
		if lost.Frame -= last.more + 1; last.event == event.Event(lost) {
			last.more++
			return
		}
	}
	for len(q.queue) >= heardBacklog || q.bytes > messageBacklog || !q.heard && !q.expected && len(q.queue) >= unheardBacklog {
		q.pop()
	}
	q.queue = append(q.queue, stamped{at: time.Now(), event: e})
	q.changed.Signal()
}

func (q *Events) pop() {
	if m, ok := q.queue[0].event.(event.Message); ok {
		q.bytes -= len(m.Data)
	}
	q.queue[0], q.queue = stamped{}, q.queue[1:]
}

// Close says that no more will come.
func (q *Events) Close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
	q.changed.Broadcast()
}

// Next waits for an event. It reports false once the queue is closed and empty.
func (q *Events) Next() (time.Time, event.Event, bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.heard {
		q.heard, q.changed.L = true, &q.mu
	}
	for len(q.queue) == 0 {
		if q.closed {
			return time.Time{}, nil, false
		}
		q.changed.Wait()
	}
	next := q.queue[0]
	if lost, ok := next.event.(event.Lost); ok && next.more > 0 {
		lost.Frame++
		q.queue[0].event, q.queue[0].more = lost, next.more-1
	} else {
		q.pop()
	}
	return next.at, next.event, true
}
