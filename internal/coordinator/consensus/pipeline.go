package consensus

import (
	"context"
	"errors"
	"time"

	"github.com/hashicorp/raft"

	"github.com/harborline/harborline/internal/coordinator/consensus/link"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// mostInFlight messages, batchEvery apart, fill a round trip of half a world.
	mostInFlight = 32
	// largeMessage is one that has the link to itself, since its follower is catching up.
	largeMessage = 256 << 10
	// reorderLimit is how long a message waits at a follower for the one before it.
	reorderLimit = link.Timeout / 2
)

// A pipeline sends a far follower new entries before it has answered for the last, which saves half a round trip of each commit.
// Messages take different connections, so they are put in order again at both ends. After any failure Raft sends one at a time again.
type pipeline struct {
	transport *transport
	to        raft.ServerAddress
	ctx       context.Context
	stop      context.CancelCauseFunc
	inFlight  chan *flight
	answered  chan raft.AppendFuture
	// commit is the last that the follower has been told of.
	commit uint64
}

// A flight is a raft.AppendFuture.
type flight struct {
	began    time.Time
	request  *raft.AppendEntriesRequest
	response *raft.AppendEntriesResponse
	err      error
	landed   chan struct{}
}

func (f *flight) Error() error                          { <-f.landed; return f.err }
func (f *flight) Start() time.Time                      { return f.began }
func (f *flight) Request() *raft.AppendEntriesRequest   { return f.request }
func (f *flight) Response() *raft.AppendEntriesResponse { return f.response }

// AppendEntriesPipeline implements raft.Transport.
func (t *transport) AppendEntriesPipeline(_ raft.ServerID, to raft.ServerAddress) (raft.AppendPipeline, error) {
	if l, err := t.linkTo(to); err != nil || !t.pipelined || !l.Far() {
		return nil, raft.ErrPipelineReplicationNotSupported
	}
	p := &pipeline{transport: t, to: to, inFlight: make(chan *flight, mostInFlight), answered: make(chan raft.AppendFuture)}
	p.ctx, p.stop = context.WithCancelCause(t.node.ctx)
	go p.deliver()
	return p, nil
}

// deliver keeps errors from Raft, which would take one for a sign of life.
func (p *pipeline) deliver() {
	for p.ctx.Err() == nil {
		select {
		case f := <-p.inFlight:
			if err := f.Error(); err != nil {
				p.stop(err)
				return
			}
			select {
			case p.answered <- f:
			case <-p.ctx.Done():
			}
			if !f.response.Success { // Raft reads no more
				p.stop(ErrBehind)
			}
		case <-p.ctx.Done():
		}
	}
}

// AppendEntries implements raft.AppendPipeline. While it waits, entries gather for the next message.
func (p *pipeline) AppendEntries(req *raft.AppendEntriesRequest, resp *raft.AppendEntriesResponse) (raft.AppendFuture, error) {
	f := &flight{began: time.Now(), request: req, response: resp, landed: make(chan struct{})}
	size := 0
	for _, e := range req.Entries {
		size += len(e.Data)
	}
	commit := min(req.LeaderCommitIndex, req.PrevLogEntry+uint64(len(req.Entries)))
	if p.ctx.Err() != nil || len(req.Entries) == 0 && commit == p.commit { // Raft sends heartbeats besides
		close(f.landed)
		return f, context.Cause(p.ctx)
	}
	p.commit = commit
	select {
	case p.inFlight <- f:
	case <-p.ctx.Done():
		return nil, context.Cause(p.ctx)
	}
	go func() {
		defer close(f.landed)
		f.err = p.transport.call(p.to, pipelinedKind, req, resp)
	}()
	if size > largeMessage {
		<-f.landed
	} else if len(req.Entries) > 0 {
		wait.For(p.ctx, batchEvery)
	}
	return f, nil
}

func (p *pipeline) Consumer() <-chan raft.AppendFuture { return p.answered }

func (p *pipeline) Close() error {
	p.stop(errors.New("the pipeline is closed"))
	return nil
}

// awaitEntry returns once the log reaches an index, and reports whether it does.
func (t *transport) awaitEntry(ctx context.Context, index uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, reorderLimit)
	defer cancel()
	for t.node.disk.Log.Standing().Last.Index < index {
		if !wait.For(ctx, time.Millisecond) {
			return false
		}
	}
	return true
}
