package reports

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

const (
	// electionTimeout is how long a leader may be silent before another is chosen. It is also the
	// leader's lease, which must outlast a heartbeat that crosses an ocean behind a full queue and is lost once.
	electionTimeout = time.Second
	// trailingEntries is some seconds of a busy log. A node further behind is refilled from an archive.
	trailingEntries = 4096
	// Snapshots cost two fsyncs, and a restart replays the log since the last one.
	snapshotEvery = 2 * time.Second
	// snapshotAfter entries are enough for one: an idle cluster makes a few a second.
	snapshotAfter = 8
	// entriesAtOnce lets one message to a follower take all that three nodes have on their way: about 1 MB, packed.
	entriesAtOnce = 3 * mostBatches
)

// nobody is the id of no node.
const nobody = -1

func (s *Store) startRaft() (*raft.Raft, error) {
	logger := hclog.New(&hclog.LoggerOptions{Level: hclog.Error, DisableTime: true, Output: raftLog{s.config.Log}})
	c := raft.DefaultConfig()
	c.LocalID, c.Logger = raft.ServerID(strconv.Itoa(s.config.ID)), logger
	c.HeartbeatTimeout, c.ElectionTimeout, c.LeaderLeaseTimeout = electionTimeout, electionTimeout+nudge, electionTimeout
	c.CommitTimeout = 20 * time.Millisecond // how late an idle follower may hear of a commit
	c.BatchApplyCh, c.MaxAppendEntries = true, entriesAtOnce
	c.TrailingLogs, c.SnapshotInterval, c.SnapshotThreshold = trailingEntries, snapshotEvery, snapshotAfter
	c.NoSnapshotRestoreOnStart, c.ShutdownOnRemove = true, false

	// Sizes are odd, and one node may be out.
	if n := len(s.disk.log.Standing().Members); n > 0 && n|1 != len(s.config.Peers) {
		return nil, fmt.Errorf("its data is of a cluster of %d; docs/reports.md says how to change the size", n|1)
	}
	r, err := raft.NewRaft(c, s.machine, s.disk.log, s.disk.log, s.disk.log, s.transport)
	if err != nil {
		return nil, err
	}
	s.raft.Store(r)
	return r, nil
}

// leader returns the id of the node that this one takes to lead, or nobody.
func (s *Store) leader() int {
	if r := s.raft.Load(); r != nil && s.ctx.Err() == nil {
		if id, err := strconv.Atoi(string(r.Leader())); err == nil {
			return id
		}
	}
	return nobody
}

// commit dates a command, adds packed reports to it, and puts it through the log, if this node leads.
func (s *Store) commit(command archive.Command, packed []byte) (archive.Outcome, error) {
	command.Now, command.Horizon = s.peers.calendar.times(s.config.Retention)
	future := s.raft.Load().Apply(append(command.Encode(), packed...), patience)
	if err := s.settle(future); err != nil {
		return archive.Outcome{}, err
	}
	outcome, applied := future.Response().(archive.Outcome)
	if !applied {
		return outcome, errUnfit
	}
	return outcome, nil
}

// settle waits for Raft's answer, or for the store to stop: the library never
// answers what is still in its queues when it shuts down.
func (s *Store) settle(future raft.Future) error {
	answered := make(chan error, 1)
	go func() { answered <- future.Error() }()
	select {
	case err := <-answered:
		return err
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}

// A machine is the archive as Raft's state machine.
type machine struct {
	disk *disk
	// turn is held to change the archive. A refill keeps it until the archive is whole again.
	turn sync.Mutex
	// applying is when the entry that is being applied got its turn.
	applying atomic.Pointer[time.Time]
}

// stalled reports whether a write to either database has hung, or waits for room.
// The log cannot speak for both: while an entry waits for the archive, Raft soon stops writing to it.
func (m *machine) stalled() bool {
	since := m.applying.Load()
	return m.disk.log.Stalled() >= stallLimit || since != nil && time.Since(*since) >= stallLimit
}

// Apply implements raft.FSM. It returns an Outcome, or nil once the store has
// stopped on a failed disk or in the middle of a refill.
func (m *machine) Apply(entry *raft.Log) any {
	m.turn.Lock()
	defer m.turn.Unlock()
	if m.disk.hasFailed() || !m.disk.archive.State().Whole() {
		return nil
	}
	began := time.Now()
	m.applying.Store(&began)
	defer m.applying.Store(nil)
	var outcome archive.Outcome
	err := m.disk.change(func() error {
		command, err := archive.ParseCommand(entry.Data)
		if err == nil {
			outcome, err = m.disk.archive.Apply(entry.Index, command)
		}
		return err
	})
	if m.disk.note(err) != nil {
		return nil
	}
	return outcome
}

// Snapshot implements raft.FSM. The archive is its own snapshot, once it is synced.
func (m *machine) Snapshot() (raft.FSMSnapshot, error) { return m, nil }

// Persist implements raft.FSMSnapshot.
func (m *machine) Persist(raft.SnapshotSink) error {
	if m.disk.hasFailed() || !m.disk.archive.State().Whole() {
		return errUnfit // entries may have been skipped, so the log must stay
	}
	return m.disk.sync()
}

// Release implements raft.FSMSnapshot.
func (m *machine) Release() {}

// Restore implements raft.FSM. The transport lets a snapshot in only after the refill that it stands for.
func (m *machine) Restore(io.ReadCloser) error { return nil }

// raftLog passes Raft's lines on.
type raftLog struct{ log *slog.Logger }

func (l raftLog) Write(line []byte) (int, error) {
	l.log.Debug("raft", "says", strings.TrimSpace(string(line)))
	return len(line), nil
}
