package server

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/sys/wait"
)

// Most of what a packet costs over TCP is for the system call, the segment and the wake-up, and one connection's packets come
// milliseconds apart. So a relay that is short of time lets them gather, and one that is not adds no delay. See journal/relay-data-path.md.
const (
	// gatherFor is about three of a call's packets.
	gatherFor = 8 * time.Millisecond
	// A relay is short of time at busyStreams packets a second for each core, in and out, which one by one take half of it.
	busyStreams = 40_000
	// gatherLasts keeps it from turning on and off.
	gatherLasts = 2 * time.Second
	// mostGathered bounds one write, behind which feedback may have to wait.
	mostGathered = 8 * wire.BaseDatagram
)

// A gathering decides for all of a relay's connections whether their packets go in batches.
type gathering struct {
	on      atomic.Bool
	_       [60]byte // every packet reads that, and many write this
	packets atomic.Int64
	until   time.Duration
}

// follow keeps the decision fresh until ctx ends.
func (g *gathering) follow(ctx context.Context, s *Server) {
	for last := s.clock.now(); wait.For(ctx, pulseEvery); {
		now := s.clock.now()
		g.judge(now, float64(g.packets.Swap(0))/(now-last).Seconds()/float64(max(s.config.Cores, 1)), s.plane.Pressed())
		last = now
	}
}

// judge takes the connections' packets a second for each core, and whether the workers are behind.
func (g *gathering) judge(now time.Duration, rate float64, pressed bool) {
	if rate > busyStreams || pressed {
		g.until = now + gatherLasts
	}
	g.on.Store(now < g.until)
}

// pause lets packets gather, if they should.
func (g *gathering) pause() {
	if g.on.Load() {
		time.Sleep(gatherFor)
	}
}

// A corkedConn makes one write of all that it is given between cork and uncork. It is safe for concurrent use.
type corkedConn struct {
	net.Conn
	mu   sync.Mutex
	held *[]byte // nil unless it is corked
}

var spareBatches = sync.Pool{New: func() any { return new([]byte) }}

func (c *corkedConn) cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = spareBatches.Get().(*[]byte)
}

func (c *corkedConn) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		return c.Conn.Write(b)
	}
	*c.held = append(*c.held, b...)
	return len(b), nil
}

func (c *corkedConn) uncork() (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(*c.held) > 0 {
		_, err = c.Conn.Write(*c.held)
	}
	*c.held = (*c.held)[:0]
	spareBatches.Put(c.held)
	c.held = nil
	return err
}
