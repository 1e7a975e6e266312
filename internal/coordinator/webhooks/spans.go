package webhooks

import (
	"cmp"
	"slices"
	"sort"
)

// A span is the positions after its first number, and up to its second.
type span [2]uint64

// spans are in order, and no two touch.
type spans []span

// from returns the index of the first span that reaches past a position.
func (s spans) from(after uint64) int {
	return sort.Search(len(s), func(i int) bool { return s[i][1] > after })
}

func (s spans) has(position uint64) bool {
	i := s.from(position - 1)
	return i < len(s) && s[i][0] < position
}

// count returns how many of a span's positions there are.
func (s spans) count(within span) (n int64) {
	for i := s.from(within[0]); i < len(s) && s[i][0] < within[1]; i++ {
		n += int64(min(s[i][1], within[1]) - max(s[i][0], within[0]))
	}
	return n
}

// add takes a span that is past all the others.
func (s *spans) add(next span) {
	if last := len(*s) - 1; last >= 0 && (*s)[last][1] == next[0] {
		(*s)[last][1] = next[1]
	} else {
		*s = append(*s, next)
	}
}

func (s *spans) remove(gone span) {
	var rest spans
	i := s.from(gone[0])
	j := i
	for ; j < len(*s) && (*s)[j][0] < gone[1]; j++ {
		if old := (*s)[j]; old[0] < gone[0] {
			rest = append(rest, span{old[0], gone[0]})
		}
		if old := (*s)[j]; old[1] > gone[1] {
			rest = append(rest, span{gone[1], old[1]})
		}
	}
	*s = slices.Replace(*s, i, j, rest...)
}

// atMost returns a copy with the narrowest gaps filled, until there are so few spans.
func (s spans) atMost(n int) spans {
	if len(s) <= n {
		return slices.Clone(s)
	}
	// A gap is known by the span after it.
	gaps := make([]int, len(s)-1)
	for i := range gaps {
		gaps[i] = i + 1
	}
	slices.SortStableFunc(gaps, func(a, b int) int { return cmp.Compare(s[b][0]-s[b-1][1], s[a][0]-s[a-1][1]) })
	gaps = gaps[:n-1]
	slices.Sort(gaps)
	fewer, first := make(spans, 0, n), 0
	for _, next := range append(gaps, len(s)) {
		fewer, first = append(fewer, span{s[first][0], s[next-1][1]}), next
	}
	return fewer
}

// A cursor is how far a lane has got.
type cursor struct {
	// Log names the store, whose positions begin to mean other reports when it is restored.
	Log uint64 `json:"log,omitempty"`
	// Every event up to Tried has been sent, and those that are Owed have yet to be taken.
	Tried uint64 `json:"tried"`
	Owed  spans  `json:"owed,omitempty"`
	// Since is the latest that the oldest of those can first have been refused, in Unix seconds.
	Since int64 `json:"since,omitempty"`
	// Oldest is a second that no event which is still needed is from before, or 0.
	Oldest int64 `json:"oldest,omitempty"`
}

func (c *cursor) needs(position uint64) bool { return position > c.Tried || c.Owed.has(position) }

// next returns the position before the first that is needed after another.
func (c *cursor) next(after uint64) uint64 {
	if i := c.Owed.from(after); i < len(c.Owed) {
		return max(after, c.Owed[i][0])
	}
	return max(after, c.Tried)
}

// done returns the position up to which no event is needed any more.
func (c *cursor) done() uint64 { return c.next(0) }

func (c *cursor) skipTo(position uint64) {
	c.Tried = max(c.Tried, position)
	c.Owed.remove(span{0, position})
}
