package webhooks

import (
	"context"
	"errors"
	"iter"
	"math"
	"sync"
	"sync/atomic"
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
	// What could not be sent at all waits only up to lookAgain.
	lookAgain = 4 * time.Second
	// refusedPause keeps a retry's place after it fails, so that a dead receiver gets 256 of them a second, however many wait.
	refusedPause = 250 * time.Millisecond
	// A lane remembers mostSpans runs of refused events, and commits mostSaved. Beyond those, some that were taken are sent again.
	mostSpans, mostSaved = 1 << 16, 512
)

// An item is an event, with the positions since the last one. It has no event if those are all of other types.
type item struct {
	span
	event func() backend.Event
	// at is the event's date, in Unix seconds.
	at int64
	// With no event, gone says that the log has dropped these positions, and later that they cannot be sent yet.
	gone, later bool
}

// A page is the items that follow a position, with no gap. Last is the end of their log, if that is known.
type page struct {
	items []item
	last  uint64
}

// A source is a log.
type source struct {
	// read returns a moved error if the log is no longer the one named, or no longer reaches the position.
	read func(ctx context.Context, log, after uint64) (page, error)
	// every is how often it is asked for more.
	every time.Duration
	// pressing, if set, reports whether the log will soon drop an item.
	pressing func(item) bool
}

// moved says where a lane should begin again.
type moved struct{ log, after uint64 }

func (moved) Error() string { return "the log has been replaced" }

// A lane sends one type of event, since a receiver has a handler for each, and one of them may be broken.
//
// Each event is tried as soon as it is read, whatever became of the others. If it is refused it is tried
// again a second later, and from then on in rounds of all that are owed.
type lane struct {
	sender *leader
	source
	headway headway

	mu sync.Mutex
	cursor
	last uint64
	// latest is the date of the last event that was read, and earliest that of the oldest since this round of retries began.
	latest, earliest int64
	sending          map[uint64]bool
}

func (l *leader) newLane(c cursor, from source) *lane {
	n := &lane{sender: l, source: from, cursor: c, latest: c.Oldest, sending: map[uint64]bool{}}
	n.headway.note()
	return n
}

func (l *lane) locked(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
}

func (l *lane) saved() (c cursor) {
	l.locked(func() { c = cursor{l.Log, l.Tried, l.Owed.atMost(mostSaved), l.Since, l.Oldest} })
	return c
}

func (l *lane) waiting() (n int64) {
	l.locked(func() {
		n = int64(max(l.last, l.Tried)-l.Tried) + l.Owed.count(span{0, l.Tried})
	})
	return n
}

func (l *lane) tried() (log, position uint64) {
	l.locked(func() { log, position = l.Log, l.Tried })
	return log, position
}

func (l *lane) run(ctx context.Context) {
	for pause := time.Duration(0); wait.For(ctx, pause); pause = l.every {
		ctx, stop := context.WithCancel(ctx)
		var retries sync.WaitGroup
		retries.Go(func() { l.retrySoon(ctx) })
		retries.Go(func() { l.retryInRounds(ctx) })
		retries.Go(func() { l.keepFiling(ctx) })
		to, ok := l.sendNew(ctx)
		stop()
		if retries.Wait(); ok {
			l.locked(func() { l.cursor, l.last, l.latest = cursor{Log: to.log, Tried: to.after}, 0, 0 })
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
		if err == nil && l.waiting() == 0 {
			l.headway.note()
		}
		for _, it := range p.items {
			if l.begin(it, p.last) {
				requests.Go(func() error { l.send(ctx, it); return nil })
			}
		}
	}
	return moved{}, false
}

// begin marks a new item as owed and being sent, unless it has been filed since it was read.
func (l *lane) begin(it item, last uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if it.span[1] <= l.Tried {
		return false
	}
	if it.event != nil {
		if len(l.Owed) == 0 {
			l.Oldest = it.at
		}
		l.latest, l.earliest, l.Oldest = it.at, min(l.earliest, it.at), min(l.Oldest, it.at)
	}
	l.owe(it.span[1])
	l.last, l.sending[it.span[1]] = last, true
	return true
}

// owe counts the positions up to one as tried. It needs the lock.
func (l *lane) owe(upTo uint64) {
	if upTo <= l.Tried {
		return
	}
	if l.Owed.add(span{l.Tried, upTo}); len(l.Owed) > mostSpans {
		l.Owed = l.Owed.atMost(mostSpans / 2)
	}
	l.Tried = upTo
}

// send tries an item that is marked as being sent, and reports whether the receiver refused it.
func (l *lane) send(ctx context.Context, it item) (refused bool) {
	if it.event != nil {
		refused = !l.deliver(ctx, it.event())
	}
	l.locked(func() {
		if it.gone && l.Owed.count(it.span) > 0 {
			l.sender.giveUp(l.Oldest, l.sender.config.Dates().Latest.Unix(), l.Owed.count(it.span))
		}
		if delete(l.sending, it.span[1]); !refused && !it.later {
			l.Owed.remove(it.span)
		}
	})
	return refused
}

// deliver reports whether an event is done with.
func (l *lane) deliver(ctx context.Context, e backend.Event) bool {
	if l.sender.post(ctx, e) {
		l.headway.note()
		return true
	} else if ctx.Err() != nil {
		return false
	}
	var since int64
	l.locked(func() {
		if l.Since == 0 {
			l.Since = l.sender.config.Dates().Latest.Unix()
		}
		since = l.Since
	})
	if !l.sender.tooOld(e, since) {
		return false
	}
	f := labelOf([]filed{{Event: e}})
	l.sender.giveUp(f.from, f.until, 1)
	return true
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
		var upTo uint64
		if l.locked(func() { upTo, l.earliest = l.Tried, l.latest }); !wait.For(ctx, pause) {
			return
		}
		longest := lookAgain
		if l.retry(ctx, span{0, upTo}) {
			longest = lastRetry
		}
		l.locked(func() {
			if pause = min(2*pause, longest); l.done() >= upTo {
				pause, l.Since, l.Oldest = 2*firstRetry, 0, max(l.Oldest, l.earliest)
			}
		})
	}
}

// retry tries once more whatever is owed within a span, and reports whether any was refused.
func (l *lane) retry(ctx context.Context, within span) bool {
	var refused atomic.Bool
	requests := new(errgroup.Group)
	requests.SetLimit(retriesAtOnce)
	for it := range l.needed(ctx, within) {
		if l.claim(it) {
			requests.Go(func() error {
				if l.send(ctx, it) {
					refused.Store(true)
					wait.For(ctx, refusedPause)
				}
				return nil
			})
		}
	}
	requests.Wait()
	return refused.Load()
}

// needed yields the pages of items that have what is still needed within a span, for as long as the log can be read.
func (l *lane) needed(ctx context.Context, within span) iter.Seq[item] {
	return func(yield func(item) bool) {
		for after := within[0]; ctx.Err() == nil; {
			var log uint64
			if l.locked(func() { log, after = l.Log, l.next(after) }); after >= within[1] {
				return
			}
			p, _ := l.read(ctx, log, after)
			for _, it := range p.items {
				if after = it.span[1]; it.span[0] >= within[1] || !yield(it) {
					return
				}
			}
			if len(p.items) == 0 {
				return
			}
		}
	}
}

// claim marks an item as being sent, unless it is already or is not owed.
func (l *lane) claim(it item) (ok bool) {
	l.locked(func() {
		if end := it.span[1]; it.event != nil && !l.Owed.has(end) {
			l.Owed.remove(it.span) // the rest of it has no event
		} else if ok = !l.sending[end]; ok {
			l.sending[end] = true
		}
	})
	return ok
}

// keepFiling moves events to files before their log drops them.
func (l *lane) keepFiling(ctx context.Context) {
	for pause := firstRetry; l.pressing != nil && wait.For(ctx, pause); {
		events, places := l.pressed(ctx)
		if pause = firstRetry; len(places) == 0 {
			continue
		}
		if err := l.sender.file(ctx, events); err != nil {
			l.sender.complain("webhooks cannot be moved to the disks, and may be given up", err)
			continue
		}
		l.locked(func() {
			l.owe(places[len(places)-1][1])
			for _, s := range places {
				l.Owed.remove(s)
			}
		})
		pause = 0
	}
}

// pressed returns a file's worth of the oldest events that are needed, and their positions, if the first cannot wait.
func (l *lane) pressed(ctx context.Context) (events []filed, places spans) {
	idle := false
	if l.locked(func() { idle = len(l.Owed)+len(l.sending) == 0 }); idle {
		return nil, nil
	}
	size, now := 0, l.sender.config.Dates().Latest.Unix()
	for it := range l.needed(ctx, span{0, math.MaxUint64}) {
		if it.gone || it.later {
			continue
		} else if size >= fileBytes || len(events) == 0 && !l.pressing(it) {
			break
		}
		needed := false
		l.locked(func() { needed = it.event != nil && l.needs(it.span[1]) })
		if places.add(it.span); needed {
			e := it.event()
			events, size = append(events, filed{Event: e, Told: now}), size+eventBytes+len(e.Data.Report)
		}
	}
	return events, places
}
