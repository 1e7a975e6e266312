package server

import (
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
)

const (
	// mediaPatience is how long media waits for a slow connection. To its sender
	// that looks like any short queue that overflows, and it slows down.
	mediaPatience = 150 * time.Millisecond
	// backlogLimit bounds each queue, in packets: mediaPatience at three parties' full rate.
	backlogLimit = 256
	// askEvery is how often the kernel is asked whether a link that was behind has caught up.
	askEvery = 5 * time.Millisecond
)

// A backlog holds what waits for one party's TLS connections. Media goes last, and not at all once it is old.
type backlog struct {
	// ready is called when pop may have something new.
	ready func()

	mu             sync.Mutex
	signals, media []queued
	// sockets are the lane's connections. Between them they have no more than unacknowledged bytes on the link.
	sockets        []rawConn
	unacknowledged int
	throttle       relay.Throttle
	again          *time.Timer
}

// A rawConn is the part of a syscall.RawConn by which the kernel is asked about a socket.
type rawConn interface{ Control(func(fd uintptr)) error }

type queued struct {
	since  time.Duration
	framed []byte
}

type frameRoom [wire.PrefixSize + wire.MaxDatagram]byte

// spareFrames keeps the collector from running, which would hold up every lane.
var spareFrames = sync.Pool{New: func() any { return new(frameRoom) }}

// recycle takes what pop returned, once it has been written.
func recycle(framed []byte) { spareFrames.Put((*frameRoom)(framed[:cap(framed)])) }

func newBacklog(ready func()) *backlog { return &backlog{ready: ready} }

// push copies a packet in, and reports false if that pushed the oldest out.
func (b *backlog) push(now time.Duration, packet []byte) bool {
	framed := wire.AppendFramed(spareFrames.Get().(*frameRoom)[:0], packet)
	defer b.ready()
	b.mu.Lock()
	defer b.mu.Unlock()
	queue := &b.signals
	if wire.Type(packet[0]) == wire.Media {
		queue = &b.media
	}
	fits := len(*queue) < backlogLimit
	if !fits {
		*queue = (*queue)[1:]
	}
	*queue = append(*queue, queued{now, framed})
	return fits
}

// waiting reports whether anything is.
func (b *backlog) waiting() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.signals)+len(b.media) > 0
}

// shed drops the pictures that came before some time, and counts them. A stamp has cleared the mark of sound, so they are known by size.
func (b *backlog) shed(before time.Duration) (dropped int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	all := len(b.media)
	b.media = slices.DeleteFunc(b.media, func(q queued) bool { return q.since < before && len(q.framed) > wire.PrefixSize+relay.MostSmall })
	return all - len(b.media)
}

// pop returns the next packet to write, if any, and how many it dropped as too old.
func (b *backlog) pop(now time.Duration) (framed []byte, dropped int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.media) > 0 && now-b.media[0].since > mediaPatience {
		b.media = b.media[1:]
		dropped++
	}
	queue := &b.signals
	if len(b.signals) == 0 {
		if queue = &b.media; len(b.media) == 0 || b.behind(now) {
			return nil, dropped
		}
	}
	framed = (*queue)[0].framed
	*queue = slices.Delete(*queue, 0, 1)
	b.unacknowledged += len(framed)
	b.throttle.Wrote(now, len(framed))
	return framed, dropped
}

// behind reports that media must wait for the link to catch up, and sees that pop is then called again.
func (b *backlog) behind(now time.Duration) bool {
	if b.throttle.Open(now, b.unacknowledged) {
		return false
	}
	strands := make([]relay.Strand, 0, wire.Strands)
	for _, s := range b.sockets {
		strands = append(strands, strandOf(s))
	}
	b.unacknowledged = b.throttle.Look(now, strands)
	if b.throttle.Open(now, b.unacknowledged) {
		return false
	}
	if b.again == nil {
		b.again = time.AfterFunc(askEvery, b.ready)
	} else {
		b.again.Reset(askEvery)
	}
	return true
}

// watch counts a connection as one of the lane's, until undo.
func (b *backlog) watch(s rawConn) (undo func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sockets = append(b.sockets, s)
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.sockets = slices.DeleteFunc(b.sockets, func(o rawConn) bool { return o == s })
	}
}
