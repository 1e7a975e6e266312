package digest

import (
	"sync"
	"time"
)

const (
	// A digest that is dated earlier takes the place of one that has been held for shelfLife, since a cell's clock may go back as it restarts.
	shelfLife = time.Second
	// mostSigns are kept for each cell: half a minute of a full relay's. One that is lost costs its call a roll.
	mostSigns = 4096
)

// A Shelf is a relay's. It has each cell's newest digest, and the signs of life that the cell's parties have left.
// Its zero value is empty, and it is safe for concurrent use.
type Shelf struct{ byCell sync.Map }

type shelved struct {
	mu sync.Mutex
	// tree has that date, and came at that time.
	tree       *Tree
	date, came time.Duration
	// signs is a ring of the last few of all that it has had.
	signs [mostSigns]uint64
	had   uint64
}

func (s *Shelf) of(cell string) *shelved {
	found, _ := s.byCell.Load(cell)
	held, _ := found.(*shelved)
	return held
}

// Put keeps the bytes of a coordinator's digest, unless they are malformed or it has a newer one.
func (s *Shelf) Put(now time.Duration, cell string, digest []byte) {
	tree := Parse(digest)
	if tree == nil {
		return
	} else if s.of(cell) == nil {
		s.byCell.LoadOrStore(cell, new(shelved))
	}
	held := s.of(cell)
	held.mu.Lock()
	defer held.mu.Unlock()
	if head, _ := Peek(digest); head.Date > held.date || (now-held.came).Abs() > shelfLife {
		held.tree, held.date, held.came = tree, head.Date, now
	}
}

// Slice returns what the parties at a seat need, or nil. It keeps a sign of life that is not 0.
func (s *Shelf) Slice(cell string, seat uint32, sign uint64) []byte {
	held := s.of(cell)
	if held == nil {
		return nil
	}
	held.mu.Lock()
	defer held.mu.Unlock()
	if sign != 0 {
		held.signs[held.had%mostSigns] = sign
		held.had++
	}
	if held.tree == nil {
		return nil
	}
	const usualSlice = 320
	return held.tree.AppendSlice(make([]byte, 0, usualSlice), seat)
}

// Signs returns those that a cell's parties have left since an earlier call returned after, of 8 bytes each.
func (s *Shelf) Signs(cell string, after uint64) (signs []byte, next uint64) {
	held := s.of(cell)
	if held == nil {
		return nil, 0
	}
	held.mu.Lock()
	defer held.mu.Unlock()
	for n := max(after, held.had-min(held.had, mostSigns)); n < held.had; n++ {
		signs = be.AppendUint64(signs, held.signs[n%mostSigns])
	}
	return signs, held.had
}
