package signalling

import (
	"math/rand/v2"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
)

// rewatchAfter is the first wait for an answer to a watch by UDP. It doubles, since a fleet's parties may all be waiting.
const rewatchAfter = 500 * time.Millisecond

// A Watch keeps one socket watching one coordinator by UDP. The zero value is due at once.
type Watch struct {
	// Due is when to call Next.
	Due time.Duration

	socket, counter uint32
	cookie          uint64
	patience        time.Duration
	refused         bool
	unanswered      int
	key, sent       []byte
	// Once sent has been answered, nothing else that comes can put off the next.
	answered, taken bool
	// copied says that a watch was both taken and refused, so an eavesdropper's copy may be the one that was taken.
	copied bool
}

// Next returns the datagram to send now.
func (w *Watch) Next(now time.Duration, random *rand.Rand, key []byte) []byte {
	if w.counter++; w.counter == 1 {
		w.socket, w.patience = random.Uint32(), rewatchAfter
	}
	w.unanswered, w.answered, w.taken = w.unanswered+1, false, false
	w.key, w.sent = key, meet.NewWatch(key, w.socket, w.counter, w.cookie)
	w.Due = now + min(w.patience, meet.WatchEvery) - upTo(random, rewatchAfter/2)
	if !w.Lost() {
		w.patience *= 2
	}
	return w.sent
}

// Silent reports that no Notice can be expected: two in a row have not been taken, or they are being copied.
func (w *Watch) Silent() bool { return w.unanswered > 2 || w.copied }

// Lost reports that the coordinator has long been silent.
func (w *Watch) Lost() bool { return w.patience >= 4*meet.WatchEvery }

// Receive reports whether a datagram was the answer.
func (w *Watch) Receive(now time.Duration, random *rand.Rand, packet []byte) bool {
	cookie, taken, ok := meet.ReadWatchAnswer(w.key, w.sent, packet)
	if !ok {
		return false
	} else if w.answered {
		w.copied = w.copied || w.taken && !taken
		return false
	}
	if w.cookie, w.answered, w.taken = cookie, true, taken; taken {
		w.Due = now + meet.WatchEvery - upTo(random, meet.WatchEvery/4)
		w.patience, w.refused, w.unanswered = rewatchAfter, false, 0
	} else if w.refused = !w.refused; w.refused {
		w.Due = now // to show the cookie at once, though not twice running
	}
	return true
}

func upTo(random *rand.Rand, d time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(d)))
}
