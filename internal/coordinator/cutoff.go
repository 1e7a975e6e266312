package coordinator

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

func (s *server) onceCutOff() <-chan struct{} {
	if closed := s.cutOff.Load(); closed != nil {
		return *closed
	}
	return nil
}

// noticeCutOff keeps s.cutOff closed while the others may be committing removals that this coordinator does not hear of.
func (s *server) noticeCutOff(ctx context.Context) {
	for ledAt, was := time.Now(), false; wait.For(ctx, lookForLeader); {
		var unled bool
		if s.cell.with(func(d *registrar.Registrar, now time.Duration) { unled = d.Unled(now) }); !unled {
			ledAt = time.Now()
		}
		is := unled && (time.Since(ledAt) > longestElection || bits.OnesCount8(s.group.Answering()) < len(s.peers)/2)
		if is && !was {
			close(*s.cutOff.Load())
		} else if was && !is {
			s.cutOff.Store(new(make(chan struct{})))
		}
		was = is
	}
}
