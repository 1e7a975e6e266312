package cell

import (
	"context"
	"math/bits"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// longestElection is for far coordinators. While one lasts, a party gains nothing by turning to another.
	longestElection = 5 * time.Second
	lookForLeader   = 100 * time.Millisecond
)

// CutOff is closed while the others may be committing removals that this coordinator does not hear of.
func (c *Cell) CutOff() <-chan struct{} {
	if closed := c.cutOff.Load(); closed != nil {
		return *closed
	}
	return nil
}

// IsCutOff reports whether CutOff is closed.
func (c *Cell) IsCutOff() bool {
	select {
	case <-c.CutOff():
		return true
	default:
		return false
	}
}

// noticeCutOff closes CutOff, and opens it anew.
func (c *Cell) noticeCutOff(ctx context.Context) {
	for ledAt, was := time.Now(), false; wait.For(ctx, lookForLeader); {
		var unled bool
		if c.With(func(d *registrar.Registrar, now time.Duration) { unled = d.Unled(now) }); !unled {
			ledAt = time.Now()
		}
		is := unled && (time.Since(ledAt) > longestElection || bits.OnesCount8(c.group.Answering()) < len(c.peers)/2)
		if is && !was {
			close(*c.cutOff.Load())
		} else if was && !is {
			c.cutOff.Store(new(make(chan struct{})))
		}
		was = is
	}
}
