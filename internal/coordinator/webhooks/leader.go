package webhooks

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/sys/wait"
)

// stuckAfter is twice as long as a receiver may take to answer.
const stuckAfter = 2 * answerPatience

// A leader is a Sender for one term.
type leader struct {
	*Sender
	term uint64

	mu   sync.Mutex
	lost loss
	// abandoned are the files that may go once lost has been committed.
	abandoned []string
}

// headway is when some kind of event was last done with, or none was waiting.
type headway struct{ at atomic.Pointer[time.Time] }

func (h *headway) note()       { h.at.Store(new(time.Now())) }
func (h *headway) stuck() bool { return time.Since(*h.at.Load()) > stuckAfter }

// lead does what a leader should, until that changes. It does nothing while it has heard too few coordinators to tell.
func (s *Sender) lead(ctx context.Context, term uint64) {
	p := s.committed()
	s.agreed.Store(p.Receiver)
	l := &leader{Sender: s, term: term, lost: p.Lost}
	if s.wanted() {
		l.send(ctx, p)
	} else if s.unwanted() {
		l.discard(ctx, p)
		wait.For(ctx, watchEvery)
	}
}

// wanted reports whether the cluster has a receiver. Once it has had one, it takes every coordinator's word that it has none.
func (s *Sender) wanted() bool {
	with, without := s.receivers()
	return len(with) > 0 || without < s.config.Coordinators && s.hadReceiver()
}

// unwanted reports whether it is known to have none. A coordinator that is yet to be heard is waited for a while.
func (s *Sender) unwanted() bool {
	_, without := s.receivers()
	most := without > s.config.Coordinators/2 && time.Since(s.began) > stuckAfter
	return !s.wanted() && (most || without == s.config.Coordinators)
}

func (s *Sender) hadReceiver() bool {
	_, text := s.config.Outbox.Webhooks()
	return len(text) > 0 && !s.committed().Off
}

func (l *leader) send(ctx context.Context, from progress) {
	ctx, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer l.waiting.Store(0)
	defer l.stuck.Store(nil)
	defer running.Wait()
	defer stop()
	joined, left := l.newLane(from.Joined, l.stays(backend.PartyJoined)), l.newLane(from.Left, l.stays(backend.PartyLeft))
	stored, files := l.newLane(from.Stored, l.reports()), new(headway)
	for _, each := range []*lane{joined, left, stored} {
		running.Go(func() { each.run(ctx) })
	}
	files.note()
	running.Go(func() { l.sendFiles(ctx, files) })
	running.Go(func() { l.tellLosses(ctx) })
	for last := []byte(nil); wait.For(ctx, commitEvery); {
		if now, ok := l.config.Outbox.Leading(); !ok || now != l.term || !l.wanted() {
			return
		}
		l.waiting.Store(max(joined.waiting(), left.waiting()) + stored.waiting() + l.filedEvents())
		l.noteStuck(&joined.headway, &left.headway, &stored.headway, files)
		p := progress{Joined: joined.saved(), Left: left.saved(), Stored: stored.saved(), Receiver: l.agree()}
		last = l.commit(ctx, p, last)
	}
}

func (l *leader) noteStuck(joined, left, stored, files *headway) {
	kinds := []string{backend.PartyJoined, backend.PartyLeft, backend.ReportStored, "older"}
	for i, h := range []*headway{joined, left, stored, files} {
		if h.stuck() {
			l.stuck.Store(new(fmt.Errorf("%s webhooks have been held up for over a minute: the receiver takes none, they cannot be read, or they wait for a coordinator that is away", kinds[i])))
			return
		}
	}
	l.stuck.Store(nil)
}

// commit saves the lanes' progress, unless it is as it last was, and returns what is now saved.
// The loss is read after the lanes, so it covers all that they have given up.
func (l *leader) commit(ctx context.Context, p progress, last []byte) []byte {
	l.mu.Lock()
	abandoned := l.abandoned
	p.Lost, l.abandoned = l.lost, nil // if this fails, they are given up again
	l.mu.Unlock()
	text, _ := json.Marshal(p)
	entry := roster.Entry{Delivered: &roster.Delivered{UpTo: min(p.Joined.done(), p.Left.done()), Progress: text}}
	if !bytes.Equal(text, last) && l.config.Outbox.ProposeInTerm(ctx, l.term, entry) != nil {
		return last
	}
	l.spool.finish(abandoned...)
	return text
}

// discard lets the outbox drop its events, as there is no receiver. One that comes back is told so.
func (l *leader) discard(ctx context.Context, p progress) {
	upTo, last := l.config.Outbox.Webhooks()
	events, dates := l.config.Outbox.Events(upTo, math.MaxInt), l.config.Dates()
	for _, name := range l.spool.list() {
		if f, _ := parseLabel(name); dates.Earliest.Sub(time.Unix(f.until, 0)) > giveUpAfter {
			l.abandon(name, f)
		}
	}
	if len(events) > 0 {
		upTo = events[len(events)-1].Position
	} else if len(l.abandoned) == 0 && !l.hadReceiver() {
		return
	}
	if len(last)+len(l.abandoned) == 0 { // nobody has ever been owed any
		l.config.Outbox.ProposeInTerm(ctx, l.term, roster.Entry{Delivered: &roster.Delivered{UpTo: upTo}})
		return
	}
	for _, e := range events {
		l.giveUp(seconds(e.At), dates.Latest.Unix(), 0)
	}
	p.Off = true
	p.Joined.skipTo(upTo)
	p.Left.skipTo(upTo)
	l.commit(ctx, p, last)
}
