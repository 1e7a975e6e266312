package ledger

import (
	"math"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
)

// samples is how many frames of each stream a History keeps. It keeps those at which the pace changed most.
const samples = 128

// A History is when the frames of a whole call were captured, which may be long before they were written. The zero value is empty.
type History [event.Streams][]sample

type sample struct {
	at     time.Duration
	number uint32
	// The frames since the sample before were captured within off of an even pace, and within without if that one is dropped.
	off, without time.Duration
}

// Note takes a frame's number, and the time of its capture.
func (h *History) Note(s event.Stream, at time.Duration, number uint32) {
	all := h[s]
	if len(all) == samples {
		least := 2
		for i := least; i < samples; i++ {
			if all[i].without < all[least].without {
				least = i
			}
		}
		all[least].off = all[least].without
		all = slices.Delete(all, least-1, least)
		price(all, least-1)
		price(all, least)
	}
	if len(all) > 0 {
		at = max(at, all[len(all)-1].at)
	}
	h[s] = append(all, sample{at: at, number: number})
	price(h[s], len(all))
}

// price works out what the i-th sample's off would be without the one before it.
func price(all []sample, i int) {
	if i < 2 || i >= len(all) {
		return
	}
	a, b, c := all[i-2], all[i-1], &all[i]
	even := a.at + time.Duration(float64(c.at-a.at)*float64(b.number-a.number)/float64(max(c.number-a.number, 1)))
	c.without = max(b.off, c.off) + (b.at - even).Abs()
}

// By returns how many of all the frames had been captured by a time, or a moment later.
func (h *History) By(t time.Duration, all body.Counts) body.Counts {
	for id, kept := range h {
		i := slices.IndexFunc(kept, func(s sample) bool { return s.at > t })
		if i < 0 {
			continue
		}
		n := kept[i].number
		if i > 0 {
			a, b := kept[i-1], kept[i]
			part := min(float64(t+b.off-a.at)/float64(b.at-a.at), 1)
			n = min(n, a.number+1+uint32(math.Ceil(part*float64(b.number-a.number))))
		}
		all[id] = min(all[id], n)
	}
	return all
}

// Before returns how many of all the frames had surely been captured by a time. It errs the other way than By, for where a ledger starts.
func (h *History) Before(t time.Duration, all body.Counts) body.Counts {
	for id, kept := range h {
		i := slices.IndexFunc(kept, func(s sample) bool { return s.at > t })
		if i < 0 {
			continue
		}
		n := kept[i].number
		if i > 0 {
			a, b := kept[i-1], kept[i]
			part := max(float64(t-b.off-a.at)/float64(b.at-a.at), 0)
			n = min(n, a.number+1+uint32(part*float64(b.number-a.number)))
		}
		all[id] = min(all[id], n)
	}
	return all
}
