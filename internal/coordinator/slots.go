package coordinator

import (
	"context"
	"encoding/json"
	"net/http"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/harborline/internal/coordinator/admission"
)

// A turn only says when a request may begin. A listing then works for many times as long as a Hello, so those at work are bounded too.

// slotPatience is how long a listing waits for a slot. Its token bounds how many do.
const slotPatience = 10 * time.Second

// newSlots returns room for listings on half of the cores. There are at least two, since one may be waiting for a bucket.
func newSlots() *semaphore.Weighted {
	return semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 2)))
}

// inSlot makes an answer and encodes it while it holds a slot. The slot is free again before a slow client reads any of that.
func (s *server) inSlot(slots *semaphore.Weighted, w http.ResponseWriter, r *http.Request, h handler) (any, *refusal) {
	waiting, cancel := context.WithTimeout(r.Context(), slotPatience)
	defer cancel()
	if slots.TryAcquire(1) {
		defer slots.Release(1)
	} else if slots.Acquire(waiting, 1) != nil {
		return nil, busy()
	} else {
		defer slots.Release(1)
		if refused := s.awaitTurn(r, admission.Listing, 0); refused != nil { // its first was long ago
			return nil, refused
		}
	}
	answer, refused := h(w, r)
	if refused != nil {
		return nil, refused
	}
	text, err := json.Marshal(answer)
	if err != nil {
		return nil, unavailable(err)
	}
	return encoded(append(text, '\n')), nil
}

// encoded is an answer that is JSON already.
type encoded []byte
