package cell

import (
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
)

// A newcomer that one member turns away should try another only if that may have room. Otherwise each refusal is paid for at all of them.

// spareFor is several testimonies, from across an ocean.
const spareFor = time.Second

// spare has times by Steady.
type spare struct {
	// busy is Config's.
	busy func() bool
	// said is when each member last told this one, as its leader, that it had room. heard is when the leader last said that of another.
	said  [raftlog.MostNodes]atomic.Int64
	heard atomic.Int64
}

// AnotherHasRoom reports whether some other member is known not to be busy.
func (c *Cell) AnotherHasRoom() bool { return c.lately(&c.spare.heard) }

func (c *Cell) lately(at *atomic.Int64) bool { return c.Steady()-time.Duration(at.Load()) < spareFor }

func (c *Cell) hasRoom() bool { return c.spare.busy != nil && !c.spare.busy() }

// noteRoom sets a time to now, or clears it.
func (c *Cell) noteRoom(at *atomic.Int64, room bool) {
	if room {
		at.Store(int64(c.Steady()))
	} else {
		at.Store(0)
	}
}

// roomBeside takes a member's word at the leader, and reports whether any other has room.
func (c *Cell) roomBeside(from int, room bool) (other bool) {
	for id := range c.spare.said {
		if id == from {
			c.noteRoom(&c.spare.said[id], room)
		} else {
			other = other || c.lately(&c.spare.said[id])
		}
	}
	return other
}
