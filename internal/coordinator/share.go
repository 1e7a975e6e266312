package coordinator

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	notesPath = "notes"
	// shareEvery is the least time between two batches to one coordinator, and shareAgain the wait after one has failed.
	shareEvery, shareAgain = 10 * time.Millisecond, 500 * time.Millisecond
	// batchesAtOnce are on their way to each, so that across an ocean a note does not wait for the last batch's answer.
	batchesAtOnce = 8
	sharePatience = 3 * time.Second
)

// shareNotes passes what parties say here to the other coordinators.
func (s *server) shareNotes(ctx context.Context) {
	var sending sync.WaitGroup
	defer sending.Wait()
	for to, queued := range s.cell.queued {
		var turn sync.Mutex
		for range batchesAtOnce {
			sending.Go(func() {
				for ctx.Err() == nil {
					turn.Lock()
					select {
					case <-queued:
						time.AfterFunc(shareEvery, turn.Unlock)
						s.shareWith(ctx, to)
					case <-ctx.Done():
						turn.Unlock()
					}
				}
			})
		}
	}
}

func (s *server) shareWith(ctx context.Context, to int) {
	batch, ok := registrar.Batch{}, false
	if s.cell.with(func(d *registrar.Registrar, now time.Duration) { batch, ok = d.Share(now, to) }); !ok {
		return
	}
	s.cell.markQueued(to) // more may wait than one batch holds
	if s.sendBatch(ctx, to, batch) != nil {
		// An empty batch asks whether it is back, at no cost of encoding.
		for wait.For(ctx, shareAgain) && s.sendBatch(ctx, to, registrar.Batch{From: s.id}) != nil {
		}
		s.cell.with(func(d *registrar.Registrar, _ time.Duration) { d.ShareAgain(to, batch) })
	}
}

func (s *server) sendBatch(ctx context.Context, to int, batch registrar.Batch) error {
	ctx, cancel := context.WithTimeout(ctx, sharePatience)
	defer cancel()
	return s.asker.TellPeer(ctx, s.peers[to], notesPath, batch.Encode())
}

func (l *cell) markQueued(to int) {
	select {
	case l.queued[to] <- struct{}{}:
	default:
	}
}

func (s *server) serveNotes(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	body, refused := readBody(w, r, maxPeerBytes)
	if refused != nil {
		return nil, refused
	}
	batch, err := registrar.ParseBatch(body)
	if err != nil {
		return nil, malformed(err)
	}
	s.cell.with(func(d *registrar.Registrar, now time.Duration) {
		for _, w := range d.Merge(now, batch).Wake {
			s.cell.wake(place{w.Call, w.Party})
		}
	})
	w.WriteHeader(http.StatusNoContent)
	return nil, nil
}
