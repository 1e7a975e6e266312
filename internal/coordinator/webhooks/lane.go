package webhooks

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// newAtOnce requests carry 6,400 events of one type a second to a receiver that takes 50 ms. Retries have their own, and so hold up nothing new.
	newAtOnce, retriesAtOnce = 320, 64
	// What was not taken waits from firstRetry, doubling, up to lastRetry.
	firstRetry, lastRetry = time.Second, time.Minute
	// refusedPause keeps a retry's place after it fails, so that a dead receiver gets 256 of them a second, however many wait.
	refusedPause = 250 * time.Millisecond
	// giveUpAfter outlasts a long weekend.
	giveUpAfter = 7 * 24 * time.Hour
	// A lane remembers mostSpans runs of refused events, and commits mostSaved. Beyond those, some that were taken are sent again.
	mostSpans, mostSaved = 1 << 16, 512
)

// An item is an event, with the positions since the last one. It has no event if those are all of other types, or gone.
type item struct {
	span
	event func() backend.Event
}

// A page is the items that follow a position, with no gap. Last is the end of their log, if that is known.
type page struct {
	items []item
	last  uint64
}

// A source reads a log. It returns a moved error if that is no longer the one named, or no longer reaches the position.
type source func(ctx context.Context, log, after uint64) (page, error)

// moved says where a lane should begin again.
type moved struct{ log, after uint64 }

func (moved) Error() string { return "the log has been replaced" }

// A lane sends one type of event, since a receiver has a handler for each, and one of them may be broken.
//
// Each event is tried as soon as it is read, whatever became of the others. If it is refused it is tried
// again a second later, and from then on in rounds of all that are owed.
type lane struct {
	sender *Sender
	read   source
	// every is how often the source is asked for more.
	every time.Duration

	mu sync.Mutex
	cursor
	last    uint64
	sending map[uint64]bool
}

func (s *Sender) newLane(c cursor, read source, every time.Duration) *lane {
	return &lane{sender: s, read: read, every: every, cursor: c, sending: map[uint64]bool{}}
}

func (l *lane) locked(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
}

func (l *lane) saved() (c cursor) {
	l.locked(func() { c = cursor{l.Log, l.Tried, l.Owed.atMost(mostSaved), l.Since} })
	return c
}

func (l *lane) waiting() (n int64) {
	l.locked(func() {
		n = int64(max(l.last, l.Tried) - l.Tried)
		for _, s := range l.Owed {
			n += int64(s[1] - s[0])
		}
	})
	return n
}

func (l *lane) tried() (log, position uint64) {
	l.locked(func() { log, position = l.Log, l.Tried })
	return log, position
}

func (l *lane) run(ctx context.Context) {
	for ctx.Err() == nil {
		ctx, stop := context.WithCancel(ctx)
		var retries sync.WaitGroup
		retries.Go(func() { l.retrySoon(ctx) })
		retries.Go(func() { l.retryInRounds(ctx) })
		to, ok := l.sendNew(ctx)
		stop()
		if retries.Wait(); ok {
			l.locked(func() { l.cursor, l.last = cursor{Log: to.log, Tried: to.after}, 0 })
		}
	}
}

// sendNew follows the log until it is replaced, or ctx ends.
func (l *lane) sendNew(ctx context.Context) (moved, bool) {
	requests := new(errgroup.Group)
	requests.SetLimit(newAtOnce)
	defer requests.Wait()
	for pause := time.Duration(0); wait.For(ctx, pause); {
		log, after := l.tried()
		p, err := l.read(ctx, log, after)
		if to, ok := errors.AsType[moved](err); ok {
			return to, true
		}
		if pause = l.every; len(p.items) > 0 && p.items[len(p.items)-1].span[1] < p.last {
			pause = 0
		}
		for _, it := range p.items {
			l.locked(func() {
				if l.Owed.add(it.span); len(l.Owed) > mostSpans {
					l.Owed = l.Owed.atMost(mostSpans / 2)
				}
				l.Tried, l.last, l.sending[it.span[1]] = it.span[1], p.last, true
			})
			requests.Go(func() error { l.send(ctx, it); return nil })
		}
	}
	return moved{}, false
}

// send tries an item that is marked as being sent, and reports whether it is done with.
func (l *lane) send(ctx context.Context, it item) (done bool) {
	var since int64
	if done = it.event == nil; !done {
		e := it.event()
		if done = l.sender.post(ctx, e); !done && ctx.Err() == nil {
			l.locked(func() {
				if l.Since == 0 {
					l.Since = l.sender.config.Dates().Latest.Unix()
				}
				since = l.Since
			})
			done = l.sender.givesUp(e, since)
		}
	}
	l.locked(func() {
		if delete(l.sending, it.span[1]); done {
			l.Owed.remove(it.span)
		}
	})
	return done
}

// retrySoon gives each event its second try.
func (l *lane) retrySoon(ctx context.Context) {
	_, after := l.tried()
	for {
		_, upTo := l.tried()
		if !wait.For(ctx, firstRetry) {
			return
		}
		l.retry(ctx, span{after, upTo})
		after = upTo
	}
}

func (l *lane) retryInRounds(ctx context.Context) {
	for pause := firstRetry; ; {
		_, upTo := l.tried()
		if !wait.For(ctx, pause) {
			return
		}
		l.retry(ctx, span{0, upTo})
		l.locked(func() {
			if pause = min(2*pause, lastRetry); l.done() >= upTo {
				pause, l.Since = 2*firstRetry, 0
			}
		})
	}
}

// retry tries once more whatever is owed within a span.
func (l *lane) retry(ctx context.Context, within span) {
	requests := new(errgroup.Group)
	requests.SetLimit(retriesAtOnce)
	defer requests.Wait()
	for after := within[0]; ctx.Err() == nil; {
		var log uint64
		l.locked(func() {
			if i := l.Owed.from(after); i < len(l.Owed) {
				log, after = l.Log, max(after, l.Owed[i][0])
			} else {
				after = within[1]
			}
		})
		if after >= within[1] {
			return
		}
		p, _ := l.read(ctx, log, after)
		if len(p.items) == 0 {
			return
		}
		for _, it := range p.items {
			if after = it.span[1]; it.span[0] < within[1] && l.claim(it) {
				requests.Go(func() error {
					if !l.send(ctx, it) {
						wait.For(ctx, refusedPause)
					}
					return nil
				})
			}
		}
	}
}

// claim marks an item as being sent, unless it is already or is not owed.
func (l *lane) claim(it item) (ok bool) {
	l.locked(func() {
		if end := it.span[1]; !l.Owed.has(end) {
			l.Owed.remove(it.span) // the rest of it has no event
		} else if ok = !l.sending[end]; ok {
			l.sending[end] = true
		}
	})
	return ok
}
