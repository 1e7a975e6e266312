// Package reports is the replicated store of end-of-call reports: Raft over
// Pebble, behind a gate that keeps a node with an old or empty disk from voting.
// docs/reports.md gives the promises, and why they hold.
//
// A report goes from Submit into a batch (submit.go), to the leader (peers.go),
// into the log on a majority's disks (raftlog), and then into each node's
// archive (machine.go). A node that starts must first pass the gate (gate.go,
// judge.go), and may have to fetch reports that the log has dropped (refill.go).
// Old reports move on into object storage (seal.go), and reads look in both (read.go).
package reports

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/raft"

	"github.com/harborline/harborline/internal/coordinator/reports/link"
	"github.com/harborline/harborline/internal/coordinator/reports/raftlog"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
	"github.com/harborline/harborline/internal/sys/wait"
)

// DefaultRetention is how long reports are kept unless the operator says otherwise.
const DefaultRetention = 30 * 24 * time.Hour

// Config describes one node of the store.
type Config struct {
	// Peers are the host:port of every coordinator, in the same order everywhere. ID is this one's place.
	Peers []string
	ID    int
	Dir   string
	// TLS is for dialling the peers.
	TLS *tls.Config
	// Bootstrap forms a new cluster if every node turns out to be empty.
	// The coordinator's flags say why this and Bucket are off by default, and when to set them.
	Bootstrap bool
	// Bucket, if set, is where reports go once they are SealAfter old.
	Bucket    *sealed.Bucket
	SealAfter time.Duration
	Retention time.Duration
	Log       *slog.Logger
	// FS stands in for the disk in tests, and Skew for a date that is so far ahead.
	FS   vfs.FS
	Skew time.Duration
}

// Check rejects a configuration that cannot work.
func (c Config) Check() error {
	switch n := len(c.Peers); {
	case checkSize(n) != nil:
		return checkSize(n)
	case c.ID < 0 || c.ID >= n:
		return fmt.Errorf("id %d: want 0 to %d, this coordinator's place among the peers", c.ID, n-1)
	case c.Retention <= 0:
		return errors.New("retention must be positive")
	case c.Bucket != nil && c.SealAfter < time.Second:
		return errors.New("reports must be a second old, at least, before they are sealed")
	}
	return nil
}

func checkSize(n int) error {
	if n < 1 || n%2 == 0 || n > raftlog.MostNodes {
		return fmt.Errorf("%d coordinators: run 3 or 5, or 1 for a trial", n)
	}
	return nil
}

// A Store is one node. Its methods return an error whenever they cannot know
// the answer, and asking again, here or at another node, is then always safe.
type Store struct {
	config Config
	// ctx ends when the store is closed or its disk fails, with the reason as its cause.
	ctx     context.Context
	stop    context.CancelCauseFunc
	workers sync.WaitGroup
	// releaseOnce lets Close be called twice.
	releaseOnce sync.Once

	disk      *disk
	machine   *machine
	peers     *peers
	gatherer  link.Gatherer
	transport *transport
	gate      gate
	queue     chan *request
	refills   chan uint64
	paging    chan struct{}
	// untold is what NoteUntold was last given.
	untold atomic.Uint64
	// reign is the newest that the node has seen.
	reign atomic.Pointer[reign]
	// answers are the last that the peers gave.
	answers atomic.Pointer[[]answer]
	// raft is nil until the gate has its floor.
	raft atomic.Pointer[raft.Raft]
	// waiting says why the node has not caught up yet, and is nil once it has.
	waiting atomic.Pointer[string]
	probe   atomic.Pointer[probe]
	// loss is set while the peers' answers show that acknowledged reports may be gone.
	loss      atomic.Pointer[loss]
	refilling atomic.Bool
	// shed is when a report was last refused as one too many.
	shed atomic.Pointer[time.Time]
	// missed is when a report last ran out of patience.
	missed atomic.Pointer[time.Time]
	// aside is when the node last gave up leading, for a slow disk or a closed port.
	aside atomic.Pointer[time.Time]
	// unasked counts the surveys that a majority have answered since a peer last asked this node anything.
	unasked atomic.Int64
	// sealing and indexing are set while object storage fails them, and unreadable counts the reads that it failed.
	sealing, indexing atomic.Pointer[error]
	unreadable        atomic.Int64
}

var errClosed = errors.New("the coordinator is stopping")

// Open starts a node, which joins its peers in the background. A disk that is
// full or corrupt is no error here: Status tells of it, and calls can still be set up.
func Open(c Config) (*Store, error) {
	if err := c.Check(); err != nil {
		return nil, err
	}
	if exists(c.Dir, restoringFile) {
		return nil, fmt.Errorf("a restore into %s did not finish; empty it and restore again", c.Dir)
	}
	s := &Store{config: c, queue: make(chan *request, queueLength), refills: make(chan uint64, 1), paging: make(chan struct{}, pagesAtOnce)}
	s.ctx, s.stop = context.WithCancelCause(context.Background())
	s.peers, s.disk = newPeers(s.ctx, c), newDisk(c.FS, s.sleep, s.fail)
	s.machine, s.transport = &machine{disk: s.disk}, &transport{s, make(chan raft.RPC)}
	s.answers.Store(new([]answer))
	s.wait("starting")
	opened := make(chan error, 1)
	s.workers.Go(func() {
		err := s.disk.open(c.Dir)
		if errors.Is(err, errUnusableDir) {
			s.stop(err)
		}
		s.disk.note(err)
		if opened <- err; err == nil {
			s.run()
		}
	})
	for s.disk.full.Load() == 0 {
		select {
		case err := <-opened:
			if errors.Is(err, errUnusableDir) {
				return nil, err
			}
			return s, nil
		case <-time.After(pollEvery):
		}
	}
	return s, nil
}

// run takes the node from its start to its end.
func (s *Store) run() {
	if !s.passGate() {
		return
	}
	s.workers.Go(s.watchPeers)
	s.workers.Go(s.keepIndexing)
	// A node that is only behind will be sent the log, or be told to refill.
	var goal uint64
	if s.disk.log.Standing().Mending {
		goal = s.gate.floor.Load().committed
	}
	if s.wait("refilling its reports from the other coordinators"); !s.refill(goal) {
		return
	}
	r, err := s.startRaft()
	if err != nil {
		s.fail(err)
		return
	}
	if s.config.Bucket != nil {
		s.workers.Go(s.keepSealing)
	}
	s.workers.Go(s.watchLeader)
	s.workers.Go(s.refillOnRequest)
	s.workers.Go(s.expire)
	s.workers.Go(s.proposeBatches)
	s.wait("catching up with the other coordinators")
	s.keepProbing()
	r.Shutdown().Error()
}

// Close stops the node. Nothing is lost by not calling it.
func (s *Store) Close() error {
	s.stop(errClosed)
	err := s.disk.await(func() error {
		s.workers.Wait()
		return s.disk.close()
	})
	s.releaseOnce.Do(func() { err = errors.Join(err, s.disk.await(s.disk.release)) })
	if s.disk.hasFailed() || noRoom(err) {
		return nil // Status has told of it
	}
	return err
}

// fail takes the node out of the store until it is restarted.
func (s *Store) fail(err error) {
	if s.ctx.Err() == nil {
		s.config.Log.Error("report store has stopped; the other coordinators carry on", "why", err.Error())
	}
	s.stop(fmt.Errorf("this coordinator's disk has failed: %w", err))
}

func (s *Store) wait(why string) {
	if old := s.waiting.Swap(&why); old != nil && *old != why {
		s.config.Log.Info("report store is shut", "why", why)
	}
}

// shut says why the node may not answer, if it may not.
func (s *Store) shut() error {
	if s.ctx.Err() != nil {
		return context.Cause(s.ctx)
	}
	if s.disk.full.Load() > 0 {
		return errFull
	}
	if why, lost := s.waiting.Load(), s.loss.Load(); why != nil && lost != nil {
		return *lost
	} else if why != nil {
		return errors.New(*why)
	}
	return nil
}

// sleep reports false if the store has stopped.
func (s *Store) sleep(d time.Duration) bool { return wait.For(s.ctx, d) }

// A Status is a node's view of itself.
type Status struct {
	// Err is why it cannot take or return reports, or nil if it can.
	Err    error
	Leader bool
	// Term and Applied are Raft's. Queued counts the requests that wait for a batch.
	Term, Applied uint64
	Queued        int
	// Records and Sealed count the reports on this disk, and in files. Storage is why
	// the object storage cannot be used, and Unreadable counts the reads that it has failed.
	Records, Sealed, Unreadable int
	Storage                     error
}

// Status never blocks.
func (s *Store) Status() Status {
	status := Status{Err: s.unready(), Leader: s.leader() == s.config.ID, Queued: len(s.queue)}
	if s.disk.opened.Load() {
		state := s.disk.archive.State()
		status.Term, status.Applied = s.disk.log.Standing().Term, state.Applied
		status.Records, status.Sealed = int(state.Records-state.Sealed), int(state.Sealed-state.Expired)
	}
	if err := cmp.Or(s.indexing.Load(), s.sealing.Load()); err != nil {
		status.Storage = *err
	}
	status.Unreadable = int(s.unreadable.Load())
	return status
}
