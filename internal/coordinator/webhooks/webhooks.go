// Package webhooks tells an application's backend what happened, at least once.
//
// Events are read from two replicated logs: joins and leaves from the roster's outbox, and reports from the store (sources.go).
// The roster's leader sends them, each type in a lane of its own (lane.go), and commits how far it has got and
// which were refused (spans.go). So nothing waits on one coordinator's disk, but for what a restore or an upgrade left there (files.go).
package webhooks

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/sys/wait"
)

// commitEvery is about how much a new leader sends again.
const commitEvery = 250 * time.Millisecond

// An Outbox is this coordinator's copy of the roster. It is safe for concurrent use.
type Outbox interface {
	// Events and Webhooks are as in roster.State.
	Events(after uint64, most int) []roster.Event
	Webhooks() (upTo uint64, progress []byte)
	// Leading returns the term, if this coordinator leads and has applied all of the earlier ones.
	Leading() (term uint64, ok bool)
	// ProposeInTerm commits an entry in that term or not at all.
	ProposeInTerm(ctx context.Context, term uint64, e roster.Entry) error
}

// Config describes one coordinator's webhooks.
type Config struct {
	URL    string
	Secret backend.WebhookSecret
	Outbox Outbox
	// Reports lists the store, in the order that reports came.
	Reports func(ctx context.Context, after archive.Position) (archive.Page, error)
	// NoteUntold is given the first report whose webhook may still have to be sent. The store keeps that, in case the roster is lost.
	NoteUntold func(archive.Position)
	// Dates are by all the coordinators' clocks. By its own, one that is a week ahead would give up on every event.
	Dates func() consensus.Dates
	// Dir is where Files are put back by a restore.
	Dir string
	Log *slog.Logger
}

// A Sender is safe for concurrent use.
type Sender struct {
	// Delivered, Failed and Dropped count events that were taken, tries that were not, and events given up on.
	Delivered, Failed, Dropped atomic.Int64

	config Config
	client *http.Client
	began  time.Time
	// quietUntil is when the receiver has asked to be tried next, and complained is when a refusal was last logged.
	quietUntil, complained atomic.Pointer[time.Time]
	waiting                atomic.Int64
	// store is the cluster that the last page of reports was of.
	store atomic.Uint64
}

// Open checks a configuration.
func Open(c Config) (*Sender, error) {
	if err := c.Secret.Sign(http.Header{}, "", time.Time{}, nil); err != nil {
		return nil, err
	}
	return &Sender{config: c, client: newClient(), began: time.Now()}, nil
}

// Waiting is about how many events have yet to be delivered. It is 0 but on the leader.
func (s *Sender) Waiting() int64 { return s.waiting.Load() }

// progress is what is committed. A release that cannot read it only sends some events again.
type progress struct {
	Joined cursor `json:"joined"`
	Left   cursor `json:"left"`
	Stored cursor `json:"stored"`
}

func (s *Sender) committed() (p progress) {
	upTo, text := s.config.Outbox.Webhooks()
	if json.Unmarshal(text, &p) != nil {
		p = progress{}
	}
	p.Joined.skipTo(upTo)
	p.Left.skipTo(upTo)
	return p
}

// Run runs on every coordinator until ctx ends, and sends while that one leads.
func (s *Sender) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer s.client.CloseIdleConnections()
	defer running.Wait()
	running.Go(func() { s.sendFiles(ctx) })
	running.Go(func() { s.noteUntold(ctx) })
	for wait.For(ctx, outboxEvery) {
		if term, ok := s.config.Outbox.Leading(); ok {
			s.lead(ctx, term)
		}
	}
}

// lead sends until a term ends.
func (s *Sender) lead(ctx context.Context, term uint64) {
	ctx, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer s.waiting.Store(0)
	defer running.Wait()
	defer stop()
	p := s.committed()
	joined, left := s.newLane(p.Joined, s.stays(backend.PartyJoined), outboxEvery), s.newLane(p.Left, s.stays(backend.PartyLeft), outboxEvery)
	stored := s.newLane(p.Stored, s.reports, storeEvery)
	for _, l := range []*lane{joined, left, stored} {
		running.Go(func() { l.run(ctx) })
	}
	for last := []byte(nil); wait.For(ctx, commitEvery); {
		if now, ok := s.config.Outbox.Leading(); !ok || now != term {
			return
		}
		s.waiting.Store(max(joined.waiting(), left.waiting()) + stored.waiting())
		p := progress{joined.saved(), left.saved(), stored.saved()}
		text, _ := json.Marshal(p)
		entry := roster.Entry{Delivered: &roster.Delivered{UpTo: min(p.Joined.done(), p.Left.done()), Progress: text}}
		if !bytes.Equal(text, last) && s.config.Outbox.ProposeInTerm(ctx, term, entry) == nil {
			last = text
		}
	}
}

// noteUntold passes on what the leader has committed, since the store may be led from elsewhere.
func (s *Sender) noteUntold(ctx context.Context) {
	for last := uint64(0); wait.For(ctx, commitEvery); {
		c := s.committed().Stored
		if c.Log == 0 || c.done()+1 == last {
			continue
		}
		if c.Log != s.store.Load() { // positions in a store that has since been restored mean other reports
			if page, err := s.config.Reports(ctx, pastTheEnd); err != nil || page.Cluster != c.Log {
				continue
			}
			s.store.Store(c.Log)
		}
		last = c.done() + 1
		s.config.NoteUntold(archive.Position(last))
	}
}
