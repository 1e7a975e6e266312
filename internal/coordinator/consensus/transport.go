package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hashicorp/go-msgpack/v2/codec"
	"github.com/hashicorp/raft"

	"github.com/harborline/harborline/internal/coordinator/consensus/link"
	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
)

// resendEvery replaces Raft's own backoff, which would leave a returning node waiting for ten seconds.
const resendEvery = 50 * time.Millisecond

var (
	errVoteGuard = errors.New("held back by the start-up gate")
	errLed       = errors.New("a leader has been heard")
	errRefilling = errors.New("still refilling")
	// ErrUnfit is the answer of a node that cannot write.
	ErrUnfit = errors.New("this node's disk has failed, hangs or is slow")
)

// A transport carries Raft's messages over the links. It enforces the vote guard, holds
// snapshots back until the state has their entries, and steers around the
// library's known faults. A peer's address is its number.
type transport struct {
	node      *Node
	admitted  chan raft.RPC
	pipelined bool
	// spoke is when each peer's last message came, if one has since it began. None is taken once the node has left.
	began time.Time
	spoke [raftlog.MostNodes]atomic.Pointer[time.Time]
	left  atomic.Bool
}

// Leave ends the node's part in Raft, and returns for how long each peer has surely had none with it.
func (n *Node) Leave() (quiet []time.Duration) {
	t := n.transport
	t.left.Store(true)
	for id := range n.config.Peers {
		quiet = append(quiet, time.Since(*cmp.Or(t.spoke[id].Load(), &t.began)))
	}
	return quiet
}

// An envelope goes before each request and response.
type envelope struct {
	From int
	// Writes lets the peer notice if this disk is later rolled back, even by one write.
	Cluster, Writes uint64
	Kind            int
}

// The kinds of request.
const (
	appendKind = iota
	preVoteKind
	voteKind
	snapshotKind
	// pipelinedKind is appendKind, and may have overtaken the message before it.
	pipelinedKind
)

var msgpack codec.MsgpackHandle

func (t *transport) wrap(kind int, content any) (b []byte, err error) {
	own, e := t.node.disk.Log.Standing(), codec.NewEncoderBytes(&b, &msgpack)
	err = errors.Join(e.Encode(envelope{t.node.config.ID, own.Cluster, own.Writes, kind}), e.Encode(content))
	return b, err
}

// unwrap decodes a message into what is given for its kind.
func (t *transport) unwrap(b []byte, into ...any) (kind int, err error) {
	var e envelope
	d, log := codec.NewDecoderBytes(b, &msgpack), t.node.disk.Log
	if err := d.Decode(&e); err != nil {
		return 0, err
	} else if e.Cluster != log.Standing().Cluster || uint(e.From) >= raftlog.MostNodes || uint(e.Kind) >= uint(len(into)) {
		return 0, ErrStranger
	}
	log.Hear(e.From, e.Writes)
	if t.spoke[e.From].Store(new(time.Now())); t.left.Load() {
		return 0, ErrClosed
	}
	return e.Kind, d.Decode(into[e.Kind])
}

// serve hands a peer's request to Raft.
func (t *transport) serve(message []byte) ([]byte, error) {
	requests := []any{
		appendKind: new(raft.AppendEntriesRequest), preVoteKind: new(raft.RequestPreVoteRequest),
		voteKind: new(raft.RequestVoteRequest), snapshotKind: new(raft.InstallSnapshotRequest),
		pipelinedKind: new(raft.AppendEntriesRequest),
	}
	kind, err := t.unwrap(message, requests...)
	if err == nil {
		err = t.admit(requests[kind])
	}
	if err != nil {
		return nil, err
	}
	if t.vouch(requests[kind]); kind == preVoteKind {
		t.node.awaitSilence()
	}
	// The library would take a snapshot a second time, and go back to the members that it names.
	if c, ok := requests[kind].(*raft.InstallSnapshotRequest); ok && c.LastLogIndex <= t.node.disk.Log.Dropped() {
		term := t.node.disk.Log.Standing().Term
		return t.wrap(0, &raft.InstallSnapshotResponse{Term: term, Success: c.Term >= term})
	}
	ctx, cancel := context.WithTimeout(t.node.ctx, 2*link.Timeout)
	defer cancel()
	if kind == pipelinedKind {
		t.awaitEntry(ctx, requests[kind].(*raft.AppendEntriesRequest).PrevLogEntry)
	}
	responses := make(chan raft.RPCResponse, 1)
	for admitted := t.admitted; ; admitted = nil {
		select {
		case admitted <- raft.RPC{Command: requests[kind], Reader: strings.NewReader(""), RespChan: responses}:
		case r := <-responses:
			if r.Error != nil {
				return nil, r.Error
			}
			return t.wrap(0, r.Response)
		case <-ctx.Done():
			return nil, ErrUnfit
		}
	}
}

// hearCommit tells Raft that an entry is committed, in the message that its leader would send next.
// The real one waits for the last to be answered, which is up to a round trip more.
func (t *transport) hearCommit(ctx context.Context, leader int, p raftlog.Point) {
	if !t.awaitEntry(ctx, p.Index) {
		return
	}
	id := []byte(strconv.Itoa(leader))
	req := &raft.AppendEntriesRequest{
		RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: id, Addr: id},
		Term:      p.Term, PrevLogEntry: p.Index, PrevLogTerm: p.Term, LeaderCommitIndex: p.Index,
	}
	select {
	case t.admitted <- raft.RPC{Command: req, RespChan: make(chan raft.RPCResponse, 1)}:
	case <-ctx.Done():
	}
}

func (t *transport) admit(command any) error {
	switch c := command.(type) {
	case *raft.RequestVoteRequest:
		return t.mayVote(c.Term, c.LastLogTerm, c.LastLogIndex)
	case *raft.RequestPreVoteRequest:
		return t.mayVote(c.Term, c.LastLogTerm, c.LastLogIndex)
	case *raft.AppendEntriesRequest:
		t.node.noteReign(c)
		// The library would commit up to the end of the follower's log, even
		// beyond the part that this request shows to match the leader's.
		c.LeaderCommitIndex = min(c.LeaderCommitIndex, c.PrevLogEntry+uint64(len(c.Entries)))
	case *raft.InstallSnapshotRequest:
		if t.node.Has(c.LastLogIndex) {
			return t.node.machine.Sync()
		}
		select {
		case t.node.refills <- c.LastLogIndex:
		default:
		}
		return errRefilling
	}
	return nil
}

// vouch puts this node's id on a candidate whose log is longer. The library refuses any that its own log has out, though
// the entry that let it back may be just what this log lacks, and then neither could win. The vote is still cast for the address.
func (t *transport) vouch(command any) {
	var header *raft.RPCHeader
	var last raftlog.Point
	switch c := command.(type) {
	case *raft.RequestVoteRequest:
		header, last = &c.RPCHeader, raftlog.Point{Term: c.LastLogTerm, Index: c.LastLogIndex}
	case *raft.RequestPreVoteRequest:
		header, last = &c.RPCHeader, raftlog.Point{Term: c.LastLogTerm, Index: c.LastLogIndex}
	}
	if header != nil && t.node.disk.Log.Standing().Last.Before(last) && t.node.votes() {
		header.ID = []byte(t.LocalAddr())
	}
}

func (t *transport) mayVote(term, lastTerm, lastIndex uint64) error {
	if t.node.refilling.Load() {
		return errRefilling
	} else if !t.node.voteGuard.allows(term, raftlog.Point{Term: lastTerm, Index: lastIndex}) {
		return errVoteGuard
	}
	return nil
}

func (t *transport) linkTo(peer raft.ServerAddress) (*link.Link, error) {
	id, err := strconv.Atoi(string(peer))
	if err != nil || id < 0 || id >= len(t.node.config.Peers) {
		return nil, fmt.Errorf("no coordinator %q", peer)
	}
	return t.node.peers.Links[id], nil
}

func (t *transport) call(to raft.ServerAddress, kind int, request, response any) error {
	way, err := t.linkTo(to)
	if err != nil {
		return err
	} else if !t.node.mayLead() {
		return ErrUnfit
	}
	id, _ := strconv.Atoi(string(to))
	starts := t.node.starts[id].Load()
	b, err := t.wrap(kind, request)
	if err == nil {
		b, err = way.Send(t.node.ctx, "raft?"+string(to), b)
	}
	if err == nil {
		_, err = t.unwrap(b, response)
	}
	if err == nil && t.node.starts[id].Load() != starts {
		return errVoteGuard
	}
	return err
}

// noteStart is called before a peer at its vote guard is told how far its log had got. An answer of its last process
// that is still on its way no longer counts, since its disk may have gone back to just before that answer.
func (n *Node) noteStart(peer string) {
	if id, err := strconv.Atoi(peer); err == nil && uint(id) < raftlog.MostNodes {
		n.starts[id].Add(1)
	}
}

// RequestVote implements raft.Transport. A candidate votes for itself, so the vote guard works both ways.
func (t *transport) RequestVote(_ raft.ServerID, to raft.ServerAddress, req *raft.RequestVoteRequest, resp *raft.RequestVoteResponse) error {
	if err := t.admit(req); err != nil {
		return err
	}
	return t.call(to, voteKind, req, resp)
}

// RequestPreVote implements raft.WithPreVote.
func (t *transport) RequestPreVote(_ raft.ServerID, to raft.ServerAddress, req *raft.RequestPreVoteRequest, resp *raft.RequestPreVoteResponse) error {
	if !t.node.awaitTurn() {
		return errLed
	} else if err := t.admit(req); err != nil {
		return err
	}
	return t.call(to, preVoteKind, req, resp)
}

// AppendEntries implements raft.Transport.
func (t *transport) AppendEntries(_ raft.ServerID, to raft.ServerAddress, req *raft.AppendEntriesRequest, resp *raft.AppendEntriesResponse) error {
	t.node.noteReign(req)
	for {
		err := t.call(to, appendKind, req, resp)
		if err == nil {
			return nil
		}
		// Until the follower answers again it is sent only heartbeats, rather than a hundred pieces each time.
		heartbeat := &raft.AppendEntriesRequest{RPCHeader: req.RPCHeader, Term: req.Term}
		for answers := false; !answers; {
			if !t.stillLeads(to, req.Term) {
				return err
			}
			answers = len(req.Entries) == 0 || t.call(to, appendKind, heartbeat, new(raft.AppendEntriesResponse)) == nil
		}
	}
}

// InstallSnapshot implements raft.Transport. It offers the snapshot, which is empty, until the follower has refilled.
func (t *transport) InstallSnapshot(_ raft.ServerID, to raft.ServerAddress, req *raft.InstallSnapshotRequest, resp *raft.InstallSnapshotResponse, _ io.Reader) error {
	for {
		err := t.call(to, snapshotKind, req, resp)
		// Errors cross the network as text.
		if err == nil || strings.Contains(err.Error(), raftlog.ErrStaleSnapshot.Error()) || !t.stillLeads(to, req.Term) {
			return err
		}
	}
}

// stillLeads waits before a resend, and reports whether there should be one.
func (t *transport) stillLeads(follower raft.ServerAddress, term uint64) bool {
	n := t.node
	if !n.sleep(resendEvery) {
		return false
	}
	own := n.disk.Log.Standing()
	return n.Leader() == n.config.ID && own.Term == term && own.Members.Has(string(follower))
}

// SetHeartbeatHandler does nothing, so that heartbeats queue with everything
// else. The library's short cut for them can make logs diverge (hashicorp/raft#695).
func (t *transport) SetHeartbeatHandler(func(raft.RPC)) {}

// The rest of raft.Transport. Leadership is never handed over (hashicorp/raft#696).

func (t *transport) Consumer() <-chan raft.RPC { return t.admitted }
func (t *transport) LocalAddr() raft.ServerAddress {
	return raft.ServerAddress(strconv.Itoa(t.node.config.ID))
}
func (t *transport) EncodePeer(_ raft.ServerID, a raft.ServerAddress) []byte { return []byte(a) }
func (t *transport) DecodePeer(b []byte) raft.ServerAddress                  { return raft.ServerAddress(b) }
func (t *transport) TimeoutNow(raft.ServerID, raft.ServerAddress, *raft.TimeoutNowRequest, *raft.TimeoutNowResponse) error {
	return errors.ErrUnsupported
}
