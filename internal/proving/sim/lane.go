package sim

import (
	"bytes"
	"time"

	"github.com/harborline/harborline/internal/wire"
)

// What the drivers do on a TLS connection to a relay; see driver/transport.
const (
	maxUnsent      = 2 * wire.MaxDatagram
	maxWaiting     = 128
	staleAfter     = 200 * time.Millisecond
	handshakeLimit = 5 * time.Second
	silenceLimit   = 5 * time.Second
	redialAfter    = 300 * time.Millisecond
)

// A lane is one end of a connection that carries packets. It gives the kernel
// little at a time, so that what waits too long can still be dropped.
type lane struct {
	stream  *stream
	waiting []parcel
	heard   time.Duration
	receive func(data []byte)
}

type parcel struct {
	queued time.Duration
	data   []byte
}

func newLane(s *stream, receive func(data []byte)) *lane {
	l := &lane{stream: s, receive: receive}
	s.lane, s.onReady, s.onWritable = l, l.flush, l.flush
	return l
}

func (l *lane) now() time.Duration { return l.stream.port.host.world.Now() }

func (l *lane) send(data []byte) {
	if len(l.waiting) == maxWaiting {
		l.waiting = l.waiting[1:]
	}
	l.waiting = append(l.waiting, parcel{l.now(), bytes.Clone(data)})
	l.flush()
}

func (l *lane) flush() {
	s := l.stream
	for s.ready && len(l.waiting) > 0 && s.conn.Unsent() < maxUnsent {
		p := l.waiting[0]
		if l.waiting = l.waiting[1:]; l.now()-p.queued <= staleAfter {
			s.write(wire.PrefixSize+len(p.data), func() { s.peer.lane.arrive(p.data) })
		}
	}
}

// arrive applies feedback_delay after the stream, so that held feedback does not hold the media behind it.
func (l *lane) arrive(data []byte) {
	l.heard = l.now()
	if port := l.stream.port; late(data) {
		if release := port.hold.Release(l.now()); release > l.now() {
			port.host.after(release-l.now(), func() { l.receive(data) })
			return
		}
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
