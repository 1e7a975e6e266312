// Package consensus replicates a state machine among the coordinators: Raft, behind
// a vote guard that keeps a node with an old or empty disk from voting.
//
// A Node is one member of one history. It passes the vote guard (vote guard.go, judge.go, tail.go), fetches
// what the log has dropped (refill.go), and then runs Raft (raft.go, transport.go) over a synced log (raftlog).
// It takes silent peers out (members.go), shortens elections (election.go), and carries proposals to the leader (propose.go).
package consensus

import (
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

	"github.com/harborline/harborline/internal/coordinator/consensus/link"
	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
	"github.com/harborline/harborline/internal/sys/wait"
)

// Nobody is the id of no node.
const Nobody = -1

// ErrClosed is the state of a node that was told to stop.
var ErrClosed = errors.New("the coordinator is stopping")

// Config describes one node.
type Config struct {
	// Name is for the log, as in "roster". Path sets the group's requests apart under PeerPrefix, as in "roster/".
	Name, Path string
	// Peers are the host:port of every coordinator, in the same order everywhere. ID is this one's place.
	Peers []string
	ID    int
	Dir   string
	// TLS is for dialling the peers.
	TLS *tls.Config
	// Bootstrap has a Node form a new cluster if every node turns out to be empty. A Group needs no telling.
	Bootstrap bool
	// Retention and Bucket are the report store's settings. They are only passed on, for the peers to compare.
	Retention time.Duration
	Bucket    *string
	Log       *slog.Logger
	// FS stands in for the disk in tests, and Skew for a date that is so far ahead.
	FS   vfs.FS
	Skew time.Duration
}

// Check rejects a configuration that cannot work.
func (c Config) Check() error {
	if err := CheckSize(len(c.Peers)); err != nil {
		return err
	} else if c.ID < 0 || c.ID >= len(c.Peers) {
		return fmt.Errorf("id %d: want 0 to %d, this coordinator's place among the peers", c.ID, len(c.Peers)-1)
	}
	return nil
}

// CheckSize rejects a number of nodes that cannot work.
func CheckSize(n int) error {
	if n < 1 || n%2 == 0 || n > raftlog.MostNodes {
		return fmt.Errorf("%d coordinators: run 3 or 5, or 1 for a trial", n)
	}
	return nil
}

// A Machine is the state that a Node replicates. It is its own snapshot: Raft's holds no data.
type Machine interface {
	// Progress never blocks.
	Progress() Progress
	// Apply skips an entry that the state already has. It returns nil if the disk has failed.
	Apply(*raft.Log) any
	// Sync makes the state survive a power cut, so that the log before it may go.
	Sync() error
	// Refill copies what it can from a peer's state.
	Refill(peer int)
	// Found starts a history of some size, which follows on from the state.
	Found(size int) error
	// Discard empties the state, for a refill to replace.
	Discard() error
	// Explain says what a loss means to an operator.
	Explain(Loss) error
	// Lead is given each proposal at the leader, and commits it. One that a peer forwarded has yet to be checked.
	Lead(proposal []byte, forwarded bool) (answer []byte, err error)
	// Probe returns once an empty proposal has been applied here.
	Probe(context.Context) error
}

// Progress is how far a Machine has got.
type Progress struct {
	// Cluster is whose history it is, Applied is the last entry that it has, and Date is when that was proposed.
	Cluster, Applied uint64
	Date             time.Time
	// Whole is unset in the middle of a refill.
	Whole bool
	// Copying is set while a Group's snapshot is on its way.
	Copying bool
	// Stuck is set if that snapshot has long been waiting for this node's disk.
	Stuck bool
}

// A Node is safe for concurrent use.
type Node struct {
	config Config
	// ctx ends when the node is stopped or its disk fails, with the reason as its cause.
	ctx       context.Context
	disk      *Disk
	machine   Machine
	peers     *Peers
	gatherer  link.Gatherer
	transport *transport
	voteGuard voteGuard
	refills   chan uint64
	// turn is held to change the state. A refill keeps it until the state is whole again.
	turn sync.Mutex
	// awaited has a channel for each entry that somebody waits for.
	awaited  map[uint64]chan struct{}
	awaiting sync.Mutex
	// applying is when the entry that is being applied got its turn.
	applying atomic.Pointer[time.Time]
	// rank is from when a far leader last fell silent.
	rank atomic.Pointer[rank]
	// reign is the newest that the node has seen.
	reign   atomic.Pointer[reign]
	answers atomic.Pointer[[]Answer]
	// lettingBack is its own reign, if its last step in that was to let a peer back and not to take one out.
	lettingBack atomic.Pointer[reign]
	// raft is nil until the vote guard has its floor.
	raft atomic.Pointer[raft.Raft]
	// waiting says why the node has not caught up yet, and is nil once it has.
	waiting atomic.Pointer[string]
	probe   atomic.Pointer[probe]
	// inherited is as in its Answer. starts counts each peer's questions from its vote guard.
	inherited atomic.Pointer[raftlog.Point]
	starts    [raftlog.MostNodes]atomic.Uint64
	// loss is set while the peers' answers show that committed entries may be gone, or out of reach.
	loss      atomic.Pointer[error]
	refilling atomic.Bool
	// missed is when a proposal last ran out of patience.
	missed atomic.Pointer[time.Time]
	// aside is when the node last gave up leading, for a slow disk or a closed port.
	aside atomic.Pointer[time.Time]
	// unasked counts the surveys that a majority have answered since a peer last asked this node anything.
	unasked    atomic.Int64
	load, sure atomic.Int64
	beside     atomic.Pointer[[]uint64]
}

// NewNode returns a node that answers its peers, even before its disk is open, and lasts until ctx ends.
func NewNode(ctx context.Context, c Config, disk *Disk, peers *Peers, m Machine) *Node {
	n := &Node{config: c, ctx: ctx, disk: disk, peers: peers, machine: m, refills: make(chan uint64, 1), awaited: map[uint64]chan struct{}{}}
	n.transport = &transport{node: n, admitted: make(chan raft.RPC), began: time.Now()}
	n.answers.Store(new([]Answer))
	n.wait("starting")
	return n
}

// Run takes the node from its start to its end. Its disk must be open, and fail must end its context.
func (n *Node) Run(t Tuning, fail func(error)) {
	var workers sync.WaitGroup
	defer workers.Wait()
	if n.inherit(); !n.passVoteGuard() {
		return
	}
	workers.Go(n.watchPeers)
	// A node that is only behind will be sent the log, or be told to refill.
	var goal uint64
	if n.disk.Log.Standing().Mending {
		goal = n.voteGuard.floor.Load().committed
	}
	if n.wait("refilling from the other coordinators"); !n.refill(goal) {
		return
	}
	r, err := n.startRaft(t)
	if err != nil {
		fail(err)
		return
	}
	workers.Go(n.watchLeader)
	workers.Go(n.refillOnRequest)
	n.wait("catching up with the other coordinators")
	n.keepProbing()
	r.Shutdown().Error()
	if context.Cause(n.ctx) == ErrClosed && n.disk.writable() && !n.stalled() {
		n.attest(n.disk.Log.Standing())
	}
}

// sleep reports false if the node has stopped.
func (n *Node) sleep(d time.Duration) bool { return wait.For(n.ctx, d) }
