package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strconv"
	"strings"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
)

const (
	// ElectionTimeout is how long a leader may be silent before another is chosen. It is also the
	// leader's lease, which must outlast a heartbeat that crosses an ocean behind a full queue and is lost once.
	ElectionTimeout = time.Second
	// trailingEntries is some seconds of a busy log. A node further behind is refilled from a peer's state.
	trailingEntries = 4096
	// SnapshotEvery is how often Raft looks whether one is due. A restart replays the log since the last.
	SnapshotEvery = 2 * time.Second
)

// ErrOtherSize stops a node whose disk is sound.
var ErrOtherSize = errors.New("this coordinator has the wrong number of --peers for its folder")

// Tuning suits Raft to a machine's entries.
type Tuning struct {
	// EntriesAtOnce is the most that a follower is sent in each round trip.
	EntriesAtOnce int
	// SnapshotAfter entries are enough for a snapshot.
	SnapshotAfter uint64
	// Pipelined is for small entries that must commit soon. The store leaves it off: its batches are paced by their
	// round trips, and its peers may be of a release that lacks it (journal/roster-group.md).
	Pipelined bool
}

// AllOf returns the members of a new history. Raft knows a peer only by its number, so that addresses can change.
func AllOf(size int) (members raft.Configuration) {
	for id := range size {
		name := strconv.Itoa(id)
		members.Servers = append(members.Servers, raft.Server{ID: raft.ServerID(name), Address: raft.ServerAddress(name)})
	}
	return members
}

func (n *Node) startRaft(t Tuning) (*raft.Raft, error) {
	logger := hclog.New(&hclog.LoggerOptions{Level: hclog.Error, DisableTime: true, Output: raftLog{n.config.Log}})
	c := raft.DefaultConfig()
	c.LocalID, c.Logger = raft.ServerID(strconv.Itoa(n.config.ID)), logger
	c.HeartbeatTimeout, c.ElectionTimeout, c.LeaderLeaseTimeout = ElectionTimeout, ElectionTimeout+nudge, ElectionTimeout
	c.CommitTimeout = 20 * time.Millisecond // how late an idle follower may hear of a commit
	c.BatchApplyCh, c.MaxAppendEntries = true, t.EntriesAtOnce
	c.TrailingLogs, c.SnapshotInterval, c.SnapshotThreshold = trailingEntries, SnapshotEvery, t.SnapshotAfter
	c.NoSnapshotRestoreOnStart, c.ShutdownOnRemove = true, false

	if size := n.disk.Log.Standing().Members.Size(); size > 0 && size != len(n.config.Peers) {
		return nil, fmt.Errorf("%w: its data is of a cluster of %d; docs/coordinators.md says how to change the size", ErrOtherSize, size)
	}
	n.transport.pipelined = t.Pipelined
	r, err := raft.NewRaft(c, fsm{n}, n.disk.Log, n.disk.Log, n.disk.Log, n.transport)
	if err != nil {
		return nil, err
	}
	n.raft.Store(r)
	return r, nil
}

// Leader returns the id of the node that this one takes to lead, or Nobody.
func (n *Node) Leader() int {
	if r := n.raft.Load(); r != nil && n.ctx.Err() == nil {
		if id, err := strconv.Atoi(string(r.Leader())); err == nil {
			return id
		}
	}
	return Nobody
}

// Commit puts an entry through the log, if this node leads, and returns what the machine made of it.
func (n *Node) Commit(entry []byte) (any, error) {
	r := n.raft.Load()
	if r == nil {
		return nil, errVoteGuard
	}
	future := r.Apply(entry, Patience)
	if err := n.settle(future); err != nil {
		return nil, err
	} else if future.Response() == nil {
		return nil, ErrUnfit
	}
	return future.Response(), nil
}

// Snapshot syncs the state, and drops the log that it stands for.
func (n *Node) Snapshot() error {
	r := n.raft.Load()
	if r == nil {
		return errVoteGuard
	}
	return n.settle(r.Snapshot())
}

// settle waits for Raft's answer, or for the node to stop: the library never
// answers what is still in its queues when it shuts down.
func (n *Node) settle(future raft.Future) error {
	answered := make(chan error, 1)
	go func() { answered <- future.Error() }()
	select {
	case err := <-answered:
		return err
	case <-n.ctx.Done():
		return context.Cause(n.ctx)
	}
}

// stalled reports whether anything that the node needs of its disk has hung, or waits for room.
// The log cannot speak for the state: while an entry waits for the state, Raft soon stops writing to it.
func (n *Node) stalled() bool {
	if !n.disk.Opened() {
		return false
	} else if n.machine.Progress().Stuck {
		return true
	}
	since := n.applying.Load()
	return max(n.disk.Log.Stalled(), n.disk.pending.longest()) >= stallLimit || since != nil && time.Since(*since) >= stallLimit
}

// An fsm is a node's machine as Raft sees it.
type fsm struct{ node *Node }

func (f fsm) usable() bool { return !f.node.disk.HasFailed() && f.node.machine.Progress().Whole }

// Apply implements raft.FSM. It returns nil once the node has stopped on a failed disk or in the middle of a refill.
func (f fsm) Apply(entry *raft.Log) any {
	defer f.node.Pause()()
	if !f.usable() {
		return nil
	}
	f.node.applying.Store(new(time.Now()))
	defer f.node.applying.Store(nil)
	return f.node.machine.Apply(entry)
}

// Snapshot implements raft.FSM.
func (f fsm) Snapshot() (raft.FSMSnapshot, error) { return f, nil }

// Persist implements raft.FSMSnapshot.
func (f fsm) Persist(raft.SnapshotSink) error {
	if !f.usable() {
		return ErrUnfit // entries may have been skipped, so the log must stay
	}
	return f.node.machine.Sync()
}

// Release implements raft.FSMSnapshot.
func (fsm) Release() {}

// Restore implements raft.FSM. The transport lets a snapshot in only after the refill that it stands for.
func (fsm) Restore(io.ReadCloser) error { return nil }

// raftLog passes Raft's lines on.
type raftLog struct{ log *slog.Logger }

func (l raftLog) Write(line []byte) (int, error) {
	l.log.Debug("raft", "says", strings.TrimSpace(string(line)))
	return len(line), nil
}
