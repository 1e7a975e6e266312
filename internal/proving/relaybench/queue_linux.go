package relaybench

import (
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/datapath"
	"github.com/harborline/harborline/internal/sys/hugepage"
	"github.com/harborline/harborline/internal/sys/prefetch"
)

// queueDepth is as much as a card's longest ring.
const queueDepth = 8192

// A queue is a ring of a card made of memory. It has one writer and one reader, who each show the other their place once a batch.
type queue struct {
	written, read place
	slots         []slot
}

type place struct {
	shown atomic.Uint32
	_     [124]byte
	// at is its owner's, and other is the last that it saw of the other end.
	at, other uint32
	_         [120]byte
}

// A slot tells of a frame, as a card's descriptor does, and fills a cache line.
type slot struct {
	peer relay.Peer
	at   time.Duration
	// The datagram is frame[start:end].
	frame      frame
	start, end int32
}

// A frame is the start of frameSize bytes. A pointer to an array would be read whenever it was sliced, and so wait for memory.
type frame struct{ start *byte }

// frameSize is whole cache lines, and an odd number, so that the frames' starts do not share the caches' sets.
const frameSize = 1600

func newFrame() frame { return frame{&new([frameSize]byte)[0]} }

func (f frame) bytes() []byte { return unsafe.Slice(f.start, frameSize) }

func (s *slot) datagram() []byte { return s.frame.bytes()[s.start:s.end] }

// newQueue has its frames in large pages, as a card's are.
func newQueue() *queue {
	q, frames := &queue{slots: make([]slot, queueDepth)}, hugepage.Make[[frameSize]byte](queueDepth)
	for i := range q.slots {
		q.slots[i].frame = frame{&frames[i][0]}
	}
	return q
}

// ahead returns the slot that is so many on from one end's.
func (q *queue) ahead(end *place, n int) *slot { return &q.slots[(end.at+uint32(n))%queueDepth] }

// next returns the slot to write, or nil if the queue is full. The writer then calls wrote.
func (q *queue) next() *slot {
	w := &q.written
	if w.at-w.other == queueDepth {
		if w.other = q.read.shown.Load(); w.at-w.other == queueDepth {
			return nil
		}
	}
	return q.ahead(w, 0)
}

func (q *queue) wrote() {
	q.written.at++
	prefetch.Own(q.ahead(&q.written, 8))
}

// usualFrame is how much of one is asked for before it is written.
const usualFrame = 1152

// show lets the reader have what was written, as of now.
func (q *queue) show() {
	w := &q.written
	if from := w.shown.Load(); from != w.at {
		for now := wallClock(); from != w.at; from++ {
			q.slots[from%queueDepth].at = now
		}
		w.shown.Store(w.at)
	}
}

// take frees the reader's last batch, and returns the size of its next.
func (q *queue) take(most int) int {
	r := &q.read
	r.at = r.other
	r.shown.Store(r.at)
	n := min(most, int(q.written.shown.Load()-r.at))
	r.other = r.at + uint32(n)
	for i := range n {
		prefetch.Own(q.ahead(r, i))
	}
	return n
}

// A port is one core's part of the card, as a shard's Source and Sink. Each receiver keeps to one queue, as each has a reader of its own.
// Like a card with no copies, it can send the very frame that it received.
type port struct {
	in  *queue
	out []*queue
	// inHand is the datagram that the next spare buffer lies in, or one before it.
	inHand int
	last   *queue
	// ready are the next frames to copy into, which have been asked for.
	ready [2]frame
	// missed counts the datagrams that found their queue full.
	missed int
}

func (p *port) Waited(now time.Time) time.Duration {
	return max(time.Duration(now.UnixNano())-p.in.ahead(&p.in.read, 0).at, 0)
}

func (p *port) Datagram(i int) (from relay.Peer, datagram []byte, lent bool) {
	s := p.in.ahead(&p.in.read, i)
	p.inHand = 0
	return s.peer, s.datagram(), true
}

func (p *port) Room(_ time.Duration, to *datapath.Flow, spare []byte) ([]byte, bool) {
	p.last = p.out[int(to.Peer.Addr.Port())%len(p.out)]
	s := p.last.next()
	if s == nil {
		p.missed++
		return nil, true
	}
	if s.peer, s.start = to.Peer, 0; spare == nil {
		s.frame, p.ready[0], p.ready[1] = p.ready[0], p.ready[1], s.frame
		prefetch.Room(p.ready[1].bytes()[:usualFrame])
		return s.frame.bytes()[:0], true
	}
	lender := p.lender(spare)
	s.frame, lender.frame, s.start = lender.frame, s.frame, int32(frameSize-cap(spare))
	return spare, true
}

// lender returns the slot whose frame ends where a buffer does.
func (p *port) lender(spare []byte) *slot {
	for end := &spare[:cap(spare)][cap(spare)-1]; ; p.inHand++ {
		if s := p.in.ahead(&p.in.read, p.inHand); &s.frame.bytes()[frameSize-1] == end {
			return s
		}
	}
}

func (p *port) Add(datagram []byte, _ wire.Type) {
	s := p.last.next()
	s.end = s.start + int32(len(datagram))
	p.last.wrote()
}

func (p *port) flush() {
	for _, q := range p.out {
		q.show()
	}
}
