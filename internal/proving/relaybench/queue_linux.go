package relaybench

import (
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/datapath"
	"github.com/harborline/harborline/internal/sys/prefetch"
)

// queueDepth is as much as a card's longest ring.
const queueDepth = 8192

// A queue is a ring of a card made of memory. It has one writer and one reader, who each show the other their place once a batch.
type queue struct {
	written, read place
	slots         [queueDepth]slot
}

type place struct {
	shown atomic.Uint32
	_     [124]byte
	// at is its owner's, and other is the last that it saw of the other end.
	at, other uint32
	_         [120]byte
}

// A slot fills whole cache lines.
type slot struct {
	peer relay.Peer
	at   time.Duration
	size int
	_    [8]byte
	room [1536]byte
}

func (s *slot) datagram() []byte { return s.room[:s.size] }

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
	prefetch.Value((*[1216]byte)(unsafe.Pointer(q.ahead(&q.written, 1))))
}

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
		prefetch.Value(&q.ahead(r, i).peer)
	}
	return n
}

// An inlet is a queue as a worker's Source.
type inlet struct{ *queue }

var _ datapath.Source = inlet{}

func (inlet) FDs() []int           { return nil }
func (in inlet) Fill(most int) int { return in.take(most) }

func (in inlet) Waited(now time.Time) time.Duration {
	return max(time.Duration(now.UnixNano())-in.ahead(&in.read, 0).at, 0)
}

func (in inlet) Datagram(i int) (relay.Peer, []byte) {
	s := in.ahead(&in.read, i)
	return s.peer, s.datagram()
}

// An outlet is some queues as a worker's Sink. Each receiver keeps to one, as each has a reader of its own.
type outlet struct {
	queues []*queue
	last   *queue
	// missed counts the datagrams that found their queue full.
	missed int
}

func (out *outlet) Room(_ time.Duration, to relay.Peer) ([]byte, bool) {
	out.last = out.queues[int(to.Addr.Port())%len(out.queues)]
	s := out.last.next()
	if s == nil {
		out.missed++
		return nil, true
	}
	s.peer = to
	return s.room[:0], true
}

func (out *outlet) Add(datagram, _ []byte) {
	out.last.next().size = len(datagram)
	out.last.wrote()
}

func (out *outlet) Flush() (behind bool) {
	for _, q := range out.queues {
		q.show()
	}
	return false
}

func (*outlet) Footprint(relay.Peer, *prefetch.List) {}
