// Package webhook tells an application's backend what happened, at least once.
//
// Every coordinator sees each event, gives it the same id, and keeps it on its own disk until
// it is delivered. They take turns: each waits a little longer than the one before, and first asks
// the others what they have delivered. So one copy is usual, and none needs a majority or a leader.
//
// A coordinator with a new disk reads reports again from where the store says that their
// webhooks have got to (reports.go), and copies the joins and leaves that wait at the others (handover.go).
package webhook

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// saveEvery is how long an event may be only in memory. If somebody waits for it, saves are only saveAtMostEvery apart.
	saveEvery, saveAtMostEvery = 100 * time.Millisecond, 10 * time.Millisecond
	// mostUnsaved is for a disk that has stopped: half a minute of a whole fleet's events.
	mostUnsaved = 200_000
	// mostSpooled is about five million joins and leaves. Reports wait in the store instead, once reportsSpooled is taken by them.
	mostSpooled, reportsSpooled = 1 << 30, 64 << 20
)

// Config describes one coordinator's webhooks.
type Config struct {
	URL    string
	Secret backend.WebhookSecret
	// Dir is for the events that wait.
	Dir string
	// Delay is how long to leave an event to the other coordinators.
	Delay time.Duration
	// Elsewhere returns those of the ids that other coordinators have delivered.
	Elsewhere func(ctx context.Context, ids []string) []string
	// Date is the earliest that it may be, by all the coordinators' clocks. By its own, one that is a week ahead would give up on every event.
	Date func() time.Time
	// Latest, if set, is the latest that it may be. An event's age counts from then, in case its own date is too early.
	Latest func() time.Time
	// Others are those coordinators.
	Others []Peer
	// NoteUntold is given the first report whose webhook may still have to be sent.
	NoteUntold func(archive.Position)
	Log        *slog.Logger
}

// A Sender is safe for concurrent use.
type Sender struct {
	// Delivered, Failed and Dropped count events that were taken, tries that were not, and events given up on.
	Delivered, Failed, Dropped atomic.Int64

	config Config
	spool  *spool
	client *http.Client
	done   recent
	// reportRoom is reportsSpooled, except in tests.
	reportRoom int64
	// answering has an element for each Answer that is under way.
	answering chan struct{}
	// held has the joins and leaves that are in the spool, and keeping is taken to add to them.
	held    idSet
	keeping sync.Mutex
	// copied is set once the spool has what waited at another coordinator, damaged when it has lost events, and failing while the receiver does.
	copied, damaged, failing atomic.Bool
	// alone is set while too few of the others take what they are given.
	alone atomic.Bool

	saving  sync.Mutex
	mu      sync.Mutex
	unsaved []event
	// nextSave is closed when the next save to begin has ended, and awaited has it begin early.
	nextSave, awaited chan struct{}
	// ungiven are not yet on their way to the others. nextGive is closed when they have got there, or failed to, and lastGive is that of the last event.
	ungiven            []event
	nextGive, lastGive chan struct{}
	// taken is the last file that another coordinator has copied.
	taken string
}

// Open takes up the events that an earlier process left.
func Open(c Config) (*Sender, error) {
	if err := c.Secret.Sign(http.Header{}, "", time.Time{}, nil); err != nil {
		return nil, err
	}
	spool, err := openSpool(c.Dir, time.Now().Add(c.Delay))
	if err != nil { // calls can be set up without a disk
		c.Log.Error("cannot read the webhooks that were waiting", "err", err)
	}
	s := &Sender{config: c, spool: spool, client: newClient(), nextSave: make(chan struct{}), awaited: make(chan struct{}, 1), nextGive: make(chan struct{})}
	s.reportRoom, s.answering = reportsSpooled, make(chan struct{}, answersAtOnce)
	s.damaged.Store(err != nil)
	return s, nil
}

// NewEvent gives an event the id that every coordinator would.
func NewEvent(kind string, at time.Time, d backend.EventData) backend.Event {
	sum := sha256.Sum256(fmt.Appendln(nil, kind, d.Call, d.Party, d.Stay, d.Returns, d.ReportID))
	return backend.Event{ID: "evt_" + hex.EncodeToString(sum[:16]), Type: kind, Timestamp: at.UTC(), Data: d}
}

// Tell never waits, for the disk or for the receiver.
func (s *Sender) Tell(told backend.Event) {
	e := event{Event: told}
	if s.config.Latest != nil {
		e.Told = s.config.Latest().Unix()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.config.Others) > 0 && len(s.ungiven) < mostUnsaved {
		s.ungiven, s.lastGive = append(s.ungiven, e), s.nextGive
	}
	if len(s.unsaved) < mostUnsaved {
		s.unsaved = append(s.unsaved, e)
	} else {
		s.Dropped.Add(1)
	}
}

// AwaitSave returns when what has been told is on the disks of a majority, or could not be put there, or ctx ends.
func (s *Sender) AwaitSave(ctx context.Context) {
	s.mu.Lock()
	var steps []chan struct{}
	if len(s.unsaved) > 0 {
		steps = append(steps, s.nextSave)
	}
	if s.lastGive != nil && !s.alone.Load() {
		steps = append(steps, s.lastGive)
	}
	s.mu.Unlock()
	select {
	case s.awaited <- struct{}{}:
	default:
	}
	for _, done := range steps {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}

// Waiting is how many bytes of events are on the disk.
func (s *Sender) Waiting() int64 { return s.spool.size() }

// Known returns those of the ids that were delivered lately, or given up on.
func (s *Sender) Known(ids []string) []string { return s.done.among(ids) }

// Run sends until ctx ends, and then saves what it was told, and passes it on.
func (s *Sender) Run(ctx context.Context, reports Reports) {
	var running sync.WaitGroup
	running.Go(func() { s.send(ctx) })
	running.Go(func() { s.follow(ctx, reports) })
	running.Go(func() { s.copyFromOthers(ctx) })
	due := make(chan struct{}, 1)
	running.Go(func() {
		for range due {
			s.save()
		}
		s.save()
	})
	for wait.For(ctx, saveAtMostEvery) {
		select {
		case <-s.awaited:
		case <-time.After(saveEvery - saveAtMostEvery):
		case <-ctx.Done():
		}
		s.give(&running)
		select {
		case due <- struct{}{}:
		default:
		}
	}
	close(due)
	running.Wait()
	s.part()
	s.client.CloseIdleConnections()
}

func (s *Sender) save() {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.mu.Lock()
	events := s.unsaved
	defer close(s.nextSave)
	s.nextSave = make(chan struct{})
	s.mu.Unlock()
	if s.spool.size() > mostSpooled || s.keep(events) != nil {
		return // the store logs a failed disk
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsaved = append([]event(nil), s.unsaved[len(events):]...)
}

// recentEvents is two minutes of a whole fleet's events, in about 50 MB.
const recentEvents = 1 << 19

// recent remembers at least the last recentEvents ids.
type recent struct {
	mu       sync.Mutex
	new, old map[string]struct{}
}

func (r *recent) add(id string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.new == nil || len(r.new) >= recentEvents {
		r.new, r.old = map[string]struct{}{}, r.new
	}
	r.new[id] = struct{}{}
}

func (r *recent) among(ids []string) (known []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range ids {
		_, isNew := r.new[id]
		if _, isOld := r.old[id]; isNew || isOld {
			known = append(known, id)
		}
	}
	return known
}
