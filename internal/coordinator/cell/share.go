package cell

import (
	"context"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// NotesPath is under reports.PeerPrefix.
	NotesPath = "notes"
	// shareEvery is the least time between two batches to one coordinator, and shareAgain the wait after one has failed.
	shareEvery, shareAgain = 10 * time.Millisecond, 500 * time.Millisecond
	// batchesAtOnce are on their way to each, so that across an ocean a note does not wait for the last batch's answer.
	batchesAtOnce = 8
	sharePatience = 3 * time.Second
)

// shareNotes passes what parties say here to the other coordinators.
func (c *Cell) shareNotes(ctx context.Context) {
	var sending sync.WaitGroup
	defer sending.Wait()
	for to, queued := range c.queued {
		var turn sync.Mutex
		for range batchesAtOnce {
			sending.Go(func() {
				for ctx.Err() == nil {
					turn.Lock()
					select {
					case <-queued:
						time.AfterFunc(shareEvery, turn.Unlock)
						c.shareWith(ctx, to)
					case <-ctx.Done():
						turn.Unlock()
					}
				}
			})
		}
	}
}

func (c *Cell) shareWith(ctx context.Context, to int) {
	batch, ok := registrar.Batch{}, false
	if c.With(func(d *registrar.Registrar, now time.Duration) { batch, ok = d.Share(now, to) }); !ok {
		return
	}
	c.markQueued(to) // more may wait than one batch holds
	if c.sendBatch(ctx, to, batch) != nil {
		// An empty batch asks whether it is back, at no cost of encoding.
		for wait.For(ctx, shareAgain) && c.sendBatch(ctx, to, registrar.Batch{From: c.id}) != nil {
		}
		c.With(func(d *registrar.Registrar, _ time.Duration) { d.ShareAgain(to, batch) })
	}
}

func (c *Cell) sendBatch(ctx context.Context, to int, batch registrar.Batch) error {
	ctx, cancel := context.WithTimeout(ctx, sharePatience)
	defer cancel()
	return c.asker.TellPeer(ctx, c.peers[to], NotesPath, batch.Encode())
}

func (c *Cell) markQueued(to int) {
	select {
	case c.queued[to] <- struct{}{}:
	default:
	}
}

// TakeNotes takes what another member has sent to NotesPath.
func (c *Cell) TakeNotes(encoded []byte) error {
	batch, err := registrar.ParseBatch(encoded)
	if err != nil {
		return err
	}
	c.With(func(d *registrar.Registrar, now time.Duration) {
		for _, w := range d.Merge(now, batch).Wake {
			c.wake(place{w.Call, w.Party})
		}
	})
	return nil
}
