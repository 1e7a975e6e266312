package ledger

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
)

// The history covers the minute for which a party that has hung up waits to be heard.
const sampleEvery, samples = 250 * time.Millisecond, 256

// A History is how much had been captured at recent times. The zero value is empty.
type History struct {
	ring [samples]sample
	next int
}

type sample struct {
	at       time.Duration
	captured body.Counts
}

// Note takes the counts as they are now.
func (h *History) Note(now time.Duration, captured body.Counts) {
	if now >= h.ring[(h.next+samples-1)%samples].at+sampleEvery {
		h.ring[h.next], h.next = sample{now, captured}, (h.next+1)%samples
	}
}

// After returns the first counts that it has from after a time, and their time.
func (h *History) After(t time.Duration) (at time.Duration, captured body.Counts, ok bool) {
	for i := range samples {
		if s := h.ring[(h.next+i)%samples]; s.at > max(t, 0) {
			return s.at, s.captured, true
		}
	}
	return 0, body.Counts{}, false
}
