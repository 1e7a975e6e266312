package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/tcp"
	"github.com/harborline/harborline/internal/relay"
)

// What the drivers do on a TLS connection to a relay; see driver/transport.
const (
	maxWaiting     = 128
	staleAfter     = 200 * time.Millisecond
	handshakeLimit = 5 * time.Second
	silenceLimit   = 5 * time.Second
	redialAfter    = 300 * time.Millisecond
	rivalAfter     = 100 * time.Millisecond
	usedFor        = 2 * time.Second
)

// A lane is one end of the connections that carry a party's packets. It gives the
// kernel little at a time, so that what waits too long can still be dropped.
type lane struct {
	// stream is the first of the strands, and the lane ends with it. They take turns.
	stream  *stream
	strands []*stream
	turn    int
	// carried counts bytes of Media each way, until a party's end has opened the other strands.
	carried  int
	thrifty  bool
	waiting  []parcel
	throttle relay.Throttle
	heard    time.Duration
	receive  func(data []byte)
	// A party's end also has the round trip of its handshake, and until when it counts as in use.
	trip, usedUntil time.Duration
	alarm           *alarm
}

type parcel struct {
	queued time.Duration
	data   []byte
}

func newLane(s *stream, receive func(data []byte)) *lane {
	l := &lane{stream: s, receive: receive}
	l.tie(s)
	return l
}

func (l *lane) tie(s *stream) {
	l.strands = append(l.strands, s)
	s.lane, s.onReady, s.onWritable = l, l.flush, l.flush
}

// count opens the other strands once the lane is busy.
func (l *lane) count(bytes int) {
	if l.stream.server || l.stream.closed || l.carried > wire.WidenAfter {
		return
	}
	if !l.thrifty {
		l.carried += bytes
	}
	if l.carried <= wire.WidenAfter {
		return
	}
	tie := len(wire.Tie{}.Framed())
	for range wire.Strands - 1 {
		s := l.stream.port.host.world.dial(l.stream.port, l.stream.remote, tcp.MSS)
		l.strands, s.count, s.countResent = append(l.strands, s), l.stream.count, l.stream.countResent
		s.onReady = func() {
			s.write(tie, func() {
				s.peer.write(tie, func() { s.lane, s.onWritable = l, l.flush })
				l.stream.peer.lane.tie(s.peer)
			})
		}
	}
}

// next returns the strand whose turn it is, of those with room.
func (l *lane) next() *stream {
	for range l.strands {
		l.turn = (l.turn + 1) % len(l.strands)
		if s := l.strands[l.turn]; s.lane == l && s.ready && !s.closed && (s.conn.Unsent() == 0 || s == l.stream && s.conn.Unsent() < wire.FirstUnsent) {
			return s
		}
	}
	return nil
}

func (l *lane) close() {
	for _, s := range l.strands {
		s.close()
	}
}

func (l *lane) now() time.Duration { return l.stream.port.host.world.Now() }

func (l *lane) send(data []byte) {
	if len(l.waiting) == maxWaiting {
		l.waiting = l.waiting[1:]
	}
	l.waiting = append(l.waiting, parcel{l.now(), bytes.Clone(data)})
	l.flush()
}

// open reports whether media may be written. Only a relay's end holds it back.
func (l *lane) open() bool {
	if !l.stream.server {
		return true
	}
	strands := make([]relay.Strand, 0, wire.Strands)
	for _, s := range l.strands {
		strands = append(strands, relay.Strand{Unacknowledged: s.conn.Unacknowledged(), Trip: s.conn.Trip(), Resending: s.conn.Resending(), TimedOut: s.conn.TimedOut()})
	}
	return l.throttle.Open(l.now(), l.throttle.Look(l.now(), strands))
}

func (l *lane) flush() {
	for len(l.waiting) > 0 {
		i := 0
		if !l.open() {
			i = slices.IndexFunc(l.waiting, func(p parcel) bool { return wire.Type(p.data[0]) != wire.Media })
		}
		if i < 0 {
			return
		}
		p, s := l.waiting[i], l.next()
		if s == nil {
			return
		}
		if l.waiting = slices.Delete(l.waiting, i, i+1); l.now()-p.queued <= staleAfter {
			l.throttle.Wrote(l.now(), wire.PrefixSize+len(p.data))
			s.write(wire.PrefixSize+len(p.data), func() { s.peer.lane.arrive(p.data) })
			l.count(wire.MediaBytes(p.data))
		}
	}
}

// arrive applies feedback_delay after the stream, so that held feedback does not hold the media behind it.
func (l *lane) arrive(data []byte) {
	l.heard = l.now()
	l.count(wire.MediaBytes(data))
	if port := l.stream.port; late(data) {
		if release := port.hold.Release(l.now()); release > l.now() {
			port.host.after(release-l.now(), func() { l.receive(data) })
			return
		}
	}
	if l.stream.port.hold.Holds(l.now()) {
		wire.WithholdNews(data)
	}
	l.receive(data)
}

// watch closes a connection that never opens, or that falls silent.
func (l *lane) watch(limit time.Duration) {
	l.stream.port.host.after(limit, func() {
		if left := l.heard + silenceLimit - l.now(); l.stream.ready && !l.stream.closed && left > 0 {
			l.watch(left)
		} else {
			l.stream.close()
		}
	})
}
