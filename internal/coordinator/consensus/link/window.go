package link

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A window is the congestion control that many connections would otherwise escape. It bounds the requests on their way,
// grows by step for each that is quick, and shrinks by back for each that is slow. A loss of a few percent leaves it growing, and a full link does not.
type window struct {
	least, step, back float64

	mu      sync.Mutex
	size    float64
	away    int
	waiting []chan struct{}
}

func newWindow(least, first, step, back float64) *window {
	return &window{least: least, size: first, step: step, back: back}
}

// enter waits for room, in turn, and reports false if ctx ends first.
func (w *window) enter(ctx context.Context) bool {
	turn := make(chan struct{})
	w.change(func() { w.waiting = append(w.waiting, turn) })
	select {
	case <-turn:
		return true
	case <-ctx.Done():
	}
	w.change(func() {
		if i := slices.Index(w.waiting, turn); i >= 0 {
			w.waiting = slices.Delete(w.waiting, i, i+1)
		} else {
			w.away--
		}
	})
	return false
}

// gap is the time between requests that spreads a window of them over a round trip.
func (w *window) gap(roundTrip time.Duration) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return roundTrip / time.Duration(w.size)
}

// A pace is what a request showed of the network.
type pace int

const (
	unknown pace = iota
	quick
	slow
)

func (w *window) leave(p pace) {
	w.change(func() {
		if p == slow {
			w.size = max(w.size-w.back, w.least)
		} else if p == quick && w.size < float64(2*w.away) { // a window that is not used shows nothing
			w.size = min(w.size+w.step, mostConnections)
		}
		w.away--
	})
}

func (w *window) change(edit func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for edit(); len(w.waiting) > 0 && w.away < int(w.size); w.away++ {
		close(w.waiting[0])
		w.waiting = w.waiting[1:]
	}
}
