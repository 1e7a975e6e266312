package consensus

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"
)

const (
	// A snapshot is due when the log since the last is as large as that was, so that snapshots at most double the
	// work and a restart replays little. leastLogged is ten minutes of an idle group, or five seconds of a fleet's.
	leastLogged = 8 << 20
	// entryOverhead is what an entry costs to replay besides its proposals, as so many bytes.
	entryOverhead = 1 << 10
)

// A replica is a Group's StateMachine as a Machine. Its snapshot is a file (snapshot.go).
type replica struct {
	group *Group
	// mu is held to call the machine, and to change at.
	mu      sync.Mutex
	machine StateMachine
	at      atomic.Pointer[position]
	// term is that of the last entry applied.
	term atomic.Uint64
	// saving is held to write the file, and guards saved.
	saving sync.Mutex
	saved  position
	// logged counts the bytes of entries since the last snapshot, and size is that one's.
	logged, size atomic.Int64
	// copying is set while a peer's snapshot is on its way, or a new history's is being written.
	copying atomic.Bool
	// moved is when work on a snapshot last got further, or nil.
	moved atomic.Pointer[time.Time]
	// asked is set when a peer asks for the file, until that has been checked.
	asked atomic.Bool
}

// A position says which entries a state reflects.
type position struct {
	Cluster uint64 `json:"cluster"`
	// Began is the index at which the history was founded.
	Began   uint64 `json:"began"`
	Applied uint64 `json:"applied"`
	// Date is in Unix milliseconds.
	Date int64 `json:"date"`
	// Size is the number of nodes.
	Size int `json:"size"`
}

func newReplica(g *Group, m StateMachine) *replica {
	r := &replica{group: g, machine: m}
	r.at.Store(new(position))
	return r
}

func (r *replica) Progress() Progress {
	at, moved, copying := r.at.Load(), r.moved.Load(), r.copying.Load()
	stuck := copying && moved != nil && time.Since(*moved) > DeadAfter // a large snapshot takes seconds to sync
	return Progress{Cluster: at.Cluster, Applied: at.Applied, Date: time.UnixMilli(at.Date), Whole: true, Copying: copying, Stuck: stuck}
}

// watch times some work that may hang on the disk. The machine may have files of its own.
func (r *replica) watch() (end func()) {
	r.move()
	return func() { r.moved.Store(nil) }
}

func (r *replica) move() { r.moved.Store(new(time.Now())) }

// Apply returns an outcome, or an error.
func (r *replica) Apply(entry *raft.Log) any {
	r.mu.Lock()
	defer r.mu.Unlock()
	at, o := *r.at.Load(), outcome{Index: entry.Index, Term: entry.Term, Leader: r.group.config.ID}
	if entry.Index <= at.Applied {
		return ErrBehind // a snapshot has brought it
	}
	var b batch
	err := decode(entry.Data, &b)
	proposals, unread := b.Proposals.unpack()
	if r.group.disk.Note(errors.Join(err, unread)) != nil {
		return nil
	}
	term := termOf(at.Cluster, entry.Term)
	at.Applied, at.Date = entry.Index, b.Date
	defer r.term.Store(term)
	defer r.at.Store(&at)
	r.logged.Add(entryOverhead)
	if b.Term != 0 && b.Term != term {
		return ErrDeposed
	}
	entries := make([]Entry, len(proposals))
	for i, data := range proposals {
		r.logged.Add(int64(len(data)))
		entries[i], o.Results = Entry{entry.Index, term, time.UnixMilli(b.Date), b.From, data}, append(o.Results, nil)
	}
	if whole, ok := r.machine.(BatchApplier); ok {
		whole.ApplyAll(entries)
		return o
	}
	for i, e := range entries {
		o.Results[i] = r.machine.Apply(e)
	}
	return o
}

// Lead takes only a peer's proposals. The date is the leader's to say.
func (r *replica) Lead(proposal []byte, _ bool) ([]byte, error) {
	var b batch
	if err := decode(proposal, &b); err != nil {
		return nil, err
	} else if _, err := b.Proposals.unpack(); err != nil { // it would stop every node
		return nil, err
	}
	o, err := r.commit(b)
	return encode(o), err
}

func (r *replica) commit(b batch) (outcome, error) {
	n := r.group.node.Load()
	b.Date, b.Sure = n.Dates().Now.UnixMilli(), r.at.Load().Date
	applied, err := n.Commit(encode(b))
	if refused, ok := applied.(error); ok {
		return outcome{}, refused
	}
	o, _ := applied.(outcome)
	return o, err
}

func (r *replica) Probe(ctx context.Context) error { return r.group.catchUp(ctx) }
func (r *replica) Explain(l Loss) error            { return l }
func (r *replica) Found(int) error                 { return errors.ErrUnsupported } // the Group does that
func (r *replica) Discard() error                  { return errors.ErrUnsupported } // a ballot names one state

// Refill takes a peer's snapshot, if that is further on in the same history.
func (r *replica) Refill(peer int) {
	own, cluster := *r.at.Load(), r.group.disk.Log.Standing().Cluster
	r.copyFrom(r.group.node.Load().ctx, peer, func(p position) bool { return p.Cluster == cluster && p.Applied > own.Applied })
}

// keepSaving has Raft take a snapshot whenever one is due.
func (g *Group) keepSaving() {
	for r := g.replica; g.sleep(WatchEvery); {
		if r.asked.Swap(false) {
			r.mend()
		}
		if r.logged.Load() > max(r.size.Load(), leastLogged) {
			g.node.Load().Snapshot() // or at the next look
		}
	}
}
