package consensus

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hashicorp/go-msgpack/v2/codec"
	"github.com/klauspost/compress/zstd"

	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
)

const (
	// batchEvery bounds a node's entries, and so the fsyncs and requests that they cost. A proposal to an idle node leaves at once.
	batchEvery = 10 * time.Millisecond
	// mostBatchBytes is 6 MB a second from each node. A larger proposal goes by itself.
	mostBatchBytes = 64 << 10
	// mostQueued is three seconds of a fleet's joins and leaves.
	mostQueued = 16384
)

// ErrDeposed is returned for a proposal whose term has ended. It has not been applied, and never will be.
var ErrDeposed = errors.New("this coordinator no longer leads in that term")

// A batch is a log entry. With no proposals it only finds the end of the log.
type batch struct {
	// Date is in Unix milliseconds.
	Date int64
	From int
	// Term, if set, is the only one in which it may be committed.
	Term      uint64
	Proposals packed
	// Sure is the date of the last entry that the leader knew to be committed. It may since have been deposed.
	Sure int64
}

// packed is a list of proposals, compressed. They are much alike, and every 2 kB is one more request to each far follower.
type packed []byte

var (
	packer, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(2*mostBatchBytes), zstd.WithEncoderConcurrency(2))
	unpacker, _ = zstd.NewReader(nil)
)

func pack(proposals ...[]byte) packed {
	if len(proposals) == 0 {
		return nil
	}
	return packer.EncodeAll(encode(proposals), nil)
}

func (p packed) unpack() (proposals [][]byte, _ error) {
	b, err := unpacker.DecodeAll(p, nil)
	if err == nil && len(b) > 0 {
		err = decode(b, &proposals)
	}
	return proposals, err
}

// An outcome has a result for each of a batch's proposals.
type outcome struct {
	// Index and Term are Raft's.
	Index, Term uint64
	Leader      int
	Results     [][]byte
}

func encode(v any) (b []byte) {
	codec.NewEncoderBytes(&b, &msgpack).MustEncode(v) // only bytes and numbers
	return b
}

func decode(b []byte, into any) error { return codec.NewDecoderBytes(b, &msgpack).Decode(into) }

// A proposal waits for its batch. It has no data if it is a read's.
type proposal struct {
	ctx  context.Context
	data []byte
	// The rest is set before done is closed.
	done   chan struct{}
	result []byte
	index  uint64
	err    error
}

// Propose returns the leader's result once some data is committed, and the index that Await needs to see it here.
// The data may be applied twice, and may be applied after an error.
func (g *Group) Propose(ctx context.Context, data []byte) (result []byte, index uint64, err error) {
	n := g.node.Load()
	if err := n.Shut(); err != nil {
		return nil, 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	return g.enqueue(ctx, n, data)
}

// ProposeInTerm is Propose for the leader of a term. The data is applied at most once, and only if it is committed in that term.
func (g *Group) ProposeInTerm(ctx context.Context, term uint64, data []byte) (result []byte, err error) {
	if id, now := g.Leader(); id != g.config.ID || now != term {
		return nil, ErrDeposed
	}
	p := &proposal{done: make(chan struct{})}
	go func() {
		defer close(p.done)
		var o outcome
		if o, p.err = g.replica.commit(batch{From: g.config.ID, Term: term, Proposals: pack(data)}); p.err == nil {
			p.result = o.Results[0]
		}
	}()
	select {
	case <-p.done:
		return p.result, p.err
	case <-ctx.Done():
		return nil, g.node.Load().WhyLate()
	}
}

// Await returns once this node has applied the entry that Propose named.
func (g *Group) Await(ctx context.Context, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	return g.node.Load().Await(ctx, index)
}

// CatchUp returns once this node has applied all that was committed when it was called. It learns how much that is
// by putting an entry through the log, which needs no trust in clocks or in who leads.
func (g *Group) CatchUp(ctx context.Context) error {
	if err := g.node.Load().Shut(); err != nil {
		return err
	}
	return g.catchUp(ctx)
}

func (g *Group) catchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	n := g.node.Load()
	_, index, err := g.enqueue(ctx, n, nil)
	if err != nil {
		return err
	}
	return n.Await(ctx, index)
}

func (g *Group) enqueue(ctx context.Context, n *Node, data []byte) (result []byte, index uint64, err error) {
	p := &proposal{ctx: ctx, data: data, done: make(chan struct{})}
	select {
	case g.queue <- p:
	default:
		return nil, 0, ErrBusy
	}
	select {
	case <-p.done:
		return p.result, p.index, p.err
	case <-ctx.Done():
		return nil, 0, n.WhyLate()
	case <-n.ctx.Done():
		return nil, 0, context.Cause(n.ctx)
	}
}

func (g *Group) proposeBatches() {
	for {
		select {
		case first := <-g.queue:
			waiting := g.gather(first)
			g.workers.Go(func() { g.proposeBatch(waiting) })
			g.sleep(batchEvery)
		case <-g.ctx.Done():
			return
		}
	}
}

// gather takes what is waiting, less what has been given up on.
func (g *Group) gather(p *proposal) (waiting []*proposal) {
	for size := 0; ; {
		if p.ctx.Err() == nil {
			waiting, size = append(waiting, p), size+len(p.data)
		}
		if size >= mostBatchBytes {
			return waiting
		}
		select {
		case p = <-g.queue:
		default:
			return waiting
		}
	}
}

func (g *Group) proposeBatch(waiting []*proposal) {
	var proposals [][]byte
	var until time.Time
	for _, p := range waiting {
		if p.data != nil {
			proposals = append(proposals, p.data)
		}
		if deadline, _ := p.ctx.Deadline(); deadline.After(until) {
			until = deadline
		}
	}
	n := g.node.Load()
	ctx, cancel := context.WithDeadline(n.ctx, until)
	defer cancel()
	var o outcome
	answer, _, err := n.Propose(ctx, encode(batch{From: g.config.ID, Proposals: pack(proposals...)}))
	if err == nil {
		err = decode(answer, &o)
	}
	if err == nil && len(o.Results) != len(proposals) {
		err = fmt.Errorf("the leader gave %d results for %d proposals", len(o.Results), len(proposals))
	}
	for _, p := range waiting {
		if p.index, p.err = o.Index, err; err == nil && p.data != nil {
			p.result, o.Results = o.Results[0], o.Results[1:]
		}
		close(p.done)
	}
	if err == nil && o.Leader != g.config.ID {
		n.transport.hearCommit(ctx, o.Leader, raftlog.Point{Term: o.Term, Index: o.Index})
	}
}
