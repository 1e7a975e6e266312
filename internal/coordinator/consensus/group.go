package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus/link"
	"github.com/harborline/harborline/internal/sys/wait"
)

// A StateMachine is what a Group replicates. Its methods are called one at a time.
type StateMachine interface {
	// Apply is given every committed proposal, in order, on every node. The leader's result goes back to the proposer.
	Apply(Entry) (result []byte)
	// Snapshot returns a function that writes the state as it is now, while later entries are applied.
	Snapshot() (write func(io.Writer) error)
	// Restore replaces the whole state with a snapshot's.
	Restore(io.Reader) error
	// Found says that a new history begins from this state, which may lack entries that were committed since a time.
	// It lacks none that were proposed less than steady ago. Only the founder is told. The others restore its snapshot.
	Found(since time.Time, steady time.Duration, now Dates)
	// Abandon comes just before the Restore of another history, with the entries of this one that were never applied. Some may have been committed.
	Abandon(unapplied []Entry)
}

// A BatchApplier is a StateMachine that is given each batch whole, in place of Apply. Its proposals have no results.
type BatchApplier interface{ ApplyAll([]Entry) }

// An Entry is a committed proposal.
type Entry struct {
	// Index is shared by a batch. Term belongs to one leader, whatever the history.
	Index, Term uint64
	// Date is the leader's, by the middle clock.
	Date time.Time
	// From is the node that proposed it.
	From int
	Data []byte
}

// groupTuning has a follower sent all the batches that five nodes propose in half a second. A Group times its snapshots by size.
var groupTuning = Tuning{EntriesAtOnce: 256, SnapshotAfter: math.MaxUint64, Pipelined: true}

// reservedPieces carry a fleet's joins and leaves over a round trip of 150 ms.
const reservedPieces = 64

// A Group is one node of a state machine that lives in memory, with a synced log and snapshot (replica.go).
//
// It is for state that can be rebuilt, and that must not be waited for. Where a Node would stay shut though
// a majority is up, a Group founds a new history from the best of their disks (founding.go).
type Group struct {
	config Config
	// ctx ends when the group is closed or its disk fails, with the reason as its cause.
	ctx     context.Context
	stop    context.CancelCauseFunc
	workers sync.WaitGroup

	disk     *Disk
	peers    *Peers
	replica  *replica
	gatherer link.Gatherer
	queue    chan *proposal
	// node is replaced at each step of a founding.
	node atomic.Pointer[Node]
	// changing is held for such a step, and guards what follows.
	changing sync.Mutex
	stopNode func()
	// promised is the last ballot that this process has promised, so its disk cannot be older than that history.
	promised uint32
	// changed is when the last step was taken, and entered when this process came to have its history.
	changed, entered atomic.Pointer[time.Time]
	// futile counts the promises made since there was last a leader.
	futile    atomic.Int64
	premature atomic.Bool
	answered  atomic.Uint32
	// joinFailure is why it last could not join a history, if it has had no leader since.
	joinFailure atomic.Pointer[error]
}

// OpenGroup starts a node, which joins its peers in the background. A disk that is full or corrupt is no error here: Err tells of it.
func OpenGroup(c Config, m StateMachine) (*Group, error) {
	if err := c.Check(); err != nil {
		return nil, err
	}
	c.Bootstrap = false
	g := &Group{config: c, queue: make(chan *proposal, mostQueued)}
	g.ctx, g.stop = context.WithCancelCause(context.Background())
	g.peers, g.disk = NewPeers(g.ctx, c), NewDisk(c.FS, g.sleep, g.fail)
	for _, to := range g.peers.Links {
		to.Reserve(reservedPieces)
	}
	g.replica = newReplica(g, m)
	g.node.Store(NewNode(g.ctx, c, g.disk, g.peers, g.replica))
	g.changed.Store(new(time.Now()))
	g.entered.Store(new(time.Now()))
	g.changing.Lock() // until there is a node to stop
	err := g.disk.OpenSoon(&g.workers, func() error {
		defer g.changing.Unlock()
		err := g.disk.Open(c.Dir, g.replica.load)
		if err == nil {
			g.startNode(nil)
		}
		return err
	}, g.run)
	if err != nil {
		g.stop(err)
		return nil, err
	}
	return g, nil
}

func (g *Group) run() {
	g.workers.Go(g.proposeBatches)
	g.workers.Go(g.keepSaving)
	g.keepReviewing()
	g.changing.Lock()
	defer g.changing.Unlock()
	g.stopNode()
}

// startNode starts the node behind the vote guard, unless it is given its floor.
func (g *Group) startNode(f *floor) {
	ctx, cancel := context.WithCancelCause(g.ctx)
	n, ended := NewNode(ctx, g.config, g.disk, g.peers, g.replica), make(chan struct{})
	n.voteGuard.refounds = true
	n.voteGuard.floor.Store(f)
	g.node.Store(n)
	g.stopNode = func() { cancel(errFounding); <-ended }
	go func() {
		defer close(ended)
		n.Run(groupTuning, g.fail)
	}()
}

// Close stops the node. Nothing is lost by not calling it.
func (g *Group) Close() error {
	g.stop(ErrClosed)
	return g.disk.Close(&g.workers)
}

// fail takes the node out of the group until it is restarted.
func (g *Group) fail(err error) {
	if g.ctx.Err() == nil {
		g.config.Log.Error(g.config.Name+" has stopped; the other coordinators carry on", "why", err.Error())
	}
	g.stop(fmt.Errorf("this coordinator's disk has failed: %w", err))
}

func (g *Group) sleep(d time.Duration) bool { return wait.For(g.ctx, d) }

// ServeHTTP answers the other coordinators. The caller has checked that it is one of them.
func (g *Group) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch strings.TrimPrefix(r.URL.Path, PeerPrefix+g.config.Path) {
	case "snapshot":
		piece, err := g.replica.servePiece(r.URL.RawQuery)
		link.Answer(w, piece, err)
	case "found":
		g.gatherer.Serve(w, r, g.serveStep)
	default:
		g.node.Load().ServeHTTP(w, r)
	}
}

// Leader returns who leads, or Nobody, and the term that its entries will have.
// A node names itself only once it has applied the entries of all earlier terms.
func (g *Group) Leader() (id int, term uint64) {
	if !g.disk.Opened() {
		return Nobody, 0
	}
	own := g.disk.Log.Standing()
	id, term = g.node.Load().Leader(), termOf(own.Cluster, own.Term)
	if id == g.config.ID && g.replica.term.Load() != term {
		id = Nobody
	}
	return id, term
}

// Err says why a proposal would not be committed now, if it would not. It never blocks.
func (g *Group) Err() error {
	err := g.node.Load().Unready()
	if why := g.joinFailure.Load(); err != nil && why != nil {
		return fmt.Errorf("%w; %v", err, *why)
	}
	return err
}

// Stopped reports whether the node has left the group until it is restarted, as when its disk has failed.
func (g *Group) Stopped() bool { return g.ctx.Err() != nil }

// Sick reports whether the node's own disk keeps it from taking part.
func (g *Group) Sick() bool {
	return g.Stopped() || g.disk.Full() || g.node.Load().stalled()
}

// Premature reports whether the node is sound, and most are of a release that has no such group.
func (g *Group) Premature() bool { return g.premature.Load() && !g.Sick() }

// Dial reaches a peer as the group does.
func (g *Group) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	return g.peers.Dialer.DialContext(ctx, network, addr)
}

// Dates never blocks.
func (g *Group) Dates() Dates { return g.node.Load().Dates() }

// A Status is a node's view of itself.
type Status struct {
	Err    error
	Leader bool
	// History names the last founding, Term is Raft's within it, and Applied is the last entry in memory.
	History       uint32
	Term, Applied uint64
	// Queued counts the proposals that wait for a batch.
	Queued int
}

// Status never blocks.
func (g *Group) Status() Status {
	own := g.node.Load().Answer()
	return Status{Err: g.Err(), Leader: own.Leader, History: ballotOf(own.Cluster), Term: own.Term, Applied: own.Applied, Queued: len(g.queue)}
}

var errFounding = errors.New("waiting for a majority of the coordinators, to join their history or to found one")
