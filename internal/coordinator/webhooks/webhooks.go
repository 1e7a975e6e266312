// Package webhooks tells an application's backend what happened, at least once.
//
// Events are read from two replicated logs: joins and leaves from the roster's outbox, and reports from the store (sources.go).
// The roster's leader sends them, each type in a lane of its own (lane.go), and commits how far it has got and
// which were refused (leader.go, spans.go). It sends through another coordinator if it must (post.go).
// What a log is about to drop is moved to files, which every coordinator copies (files.go, spool.go, peers.go).
// An event that is given up all the same is told of (loss.go).
package webhooks

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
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
	// Cell is the coordinator's, and empty for cell 0.
	Cell string
	// URL is empty if this coordinator has no receiver. Another may.
	URL    string
	Secret backend.WebhookSecret
	Outbox Outbox
	// Findings, if set, is as in roster.State.
	Findings func() roster.Findings
	// Reports lists the store, in the order that reports came.
	Reports func(ctx context.Context, after archive.Position) (archive.Page, error)
	// NoteUntold is given the first report whose webhook may still have to be sent. The store keeps that, in case the roster is lost.
	NoteUntold func(archive.Position)
	// Dates are by all the coordinators' clocks. By its own, one that is a week ahead would give up on every event.
	Dates func() consensus.Dates
	// Retention is how long the store keeps a report.
	Retention time.Duration
	// Dir holds the files. HasRoom reports whether its disk can spare room for another.
	Dir     string
	HasRoom func() bool
	// ID is which of how many Coordinators this is. Ask returns another's Answer.
	ID, Coordinators int
	Ask              func(ctx context.Context, id int, q Question) (Answer, error)
	Log              *slog.Logger
}

// A Sender is safe for concurrent use.
type Sender struct {
	// Delivered, Failed and Dropped count events that were taken, tries that were not, and events given up on.
	Delivered, Failed, Dropped atomic.Int64

	config Config
	client *http.Client
	began  time.Time
	spool  *spool
	// found are the files that it started with, which may be a restore's only copies.
	found   []string
	peers   peers
	route   route
	copying copying
	// mostKept is mostInOutbox, but in tests.
	mostKept uint64
	// running is all that Run waits for.
	running sync.WaitGroup
	// quietUntil is when the receiver has asked to be tried next, and complained has when each complaint was last logged.
	quietUntil atomic.Pointer[time.Time]
	complained sync.Map
	waiting    atomic.Int64
	// stuck is set while this coordinator leads, and some kind of event has long made no headway.
	stuck atomic.Pointer[error]
	// agreed is progress's Receiver, as of when this coordinator last led.
	agreed atomic.Uint32
	// store is the cluster that the last page of reports was of.
	store atomic.Uint64
}

// Open checks a configuration.
func Open(c Config) (*Sender, error) {
	if err := c.Secret.Sign(http.Header{}, "", time.Time{}, nil); err != nil && c.URL != "" {
		return nil, err
	}
	if c.Findings == nil {
		c.Findings = roster.New().Findings
	}
	s := &Sender{config: c, client: newClient(), began: time.Now(), spool: openSpool(c.Dir, c.Log), mostKept: mostInOutbox}
	s.found, s.peers.all, s.route.via = s.spool.list(), make([]peer, c.Coordinators), c.ID
	s.copying.begin()
	return s, nil
}

// Waiting is about how many events have yet to be delivered. It is 0 but on the leader.
func (s *Sender) Waiting() int64 { return s.waiting.Load() }

// Trouble says what an operator must know of the webhooks, if anything. It waits for no disk and no peer.
func (s *Sender) Trouble() error {
	all := []error{s.uncopied()}
	if stuck := s.stuck.Load(); stuck != nil {
		all = append(all, *stuck)
	}
	if p := s.committed(); !p.Off && p.Lost.isNews(s.config.Dates().Now) {
		all = append(all, p.Lost)
	}
	if with, _ := s.receivers(); s.config.URL == "" && len(with) > 0 {
		all = append(all, fmt.Errorf("this coordinator has no --webhook, and coordinator %d has one", with[0]))
	}
	if _, differ := s.routes(); differ {
		all = append(all, errors.New("the coordinators differ in their --webhook, and events go to the one that most have"))
	}
	return errors.Join(all...)
}

// progress is what is committed. A release that cannot read it only sends some events again.
type progress struct {
	Joined cursor `json:"joined"`
	Left   cursor `json:"left"`
	Stored cursor `json:"stored"`
	Lost   loss   `json:"lost,omitzero"`
	// Receiver stands for the URL that most coordinators have, unless it is 0.
	Receiver uint32 `json:"receiver,omitempty"`
	// Off says that the cluster has had a receiver, and now has none.
	Off bool `json:"off,omitempty"`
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
	defer s.client.CloseIdleConnections()
	defer s.running.Wait()
	s.running.Go(func() { s.copyFiles(ctx) })
	s.running.Go(func() { s.noteUntold(ctx) })
	for id := range s.others {
		s.running.Go(func() { s.watch(ctx, id) })
	}
	for wait.For(ctx, outboxEvery) {
		if term, ok := s.config.Outbox.Leading(); ok {
			s.lead(ctx, term)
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
