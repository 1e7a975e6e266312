package ledger

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
)

// The history covers the minute for which a party that has hung up waits to be heard.
const sampleEvery, samples = 250 * time.Millisecond, 256

// A History is when some recent frames were captured, which may be long before they were written. The zero value is empty.
type History [event.Kinds]struct {
	ring [samples]sample
	next int
}

type sample struct {
	at     time.Duration
	number uint32
}

// Note takes a frame's number, and the time of its capture.
func (h *History) Note(kind event.Kind, at time.Duration, number uint32) {
	if k := &h[kind]; at >= k.ring[(k.next+samples-1)%samples].at+sampleEvery {
		k.ring[k.next], k.next = sample{at, number}, (k.next+1)%samples
	}
}

// Since returns the earliest time that it can answer for.
func (h *History) Since() (t time.Duration) {
	for kind := range h {
		t = max(t, h[kind].ring[h[kind].next].at)
	}
	return t
}

// By returns how many of all the frames had been captured by a time, or a moment later.
func (h *History) By(t time.Duration, all body.Counts) body.Counts {
	for kind := range h {
		for _, s := range &h[kind].ring {
			if s.at > t {
				all[kind] = min(all[kind], s.number)
			}
		}
	}
	return all
}
