package server

import (
	"io"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/datapath"
	"github.com/harborline/harborline/internal/sys/poll"
)

// mostWasted packets end a connection that has shown no ticket. A turn may hold tens of thousands of empty ones, and the pump's lanes wait for it.
const mostWasted = 1024

// A strand is one of a lane's connections, once its handshakes are done. It belongs to the lane's pump.
type strand struct {
	lane   *lane
	socket *poll.Socket
	// in and out lead through its dress to the socket.
	in  wire.Stream
	out io.Writer
	// first is a packet that was read before the pump had it.
	first []byte
	// turned is when it was last read, and stops is the clock's count when it was last emptied.
	turned time.Duration
	stops  int
	// prompt acknowledges at once what is read. A proxy that uses Nagle's algorithm holds the next packet until then.
	// Other connections are spared the system call and the packets: see journal/nagle-and-bbr.md.
	prompt bool
	// written is set from a write until the kernel is known to have sent it, and awaited while the poller is asked when it has room.
	written, awaited bool
	// shown is set once the relay has kept a packet of it.
	shown, gone bool
	// wasted counts its packets until then.
	wasted int
	// release frees all that it holds outside the pump, and unwatch has its lane's backlog forget it.
	release, unwatch func()
}

// read gives a connection its turn. TCP does not say when a packet came, so all is stale that may have waited through a stop of the process.
func (p *pump) read(c *strand) {
	c.socket.BeginTurn()
	stale := c.stops != p.stops
	var err error
	packet := c.first
	if c.first = nil; packet == nil {
		packet, err = c.in.Next()
	}
	for ; err == nil; packet, err = c.in.Next() {
		if stale {
			p.server.plane.Meter.Drop(datapath.Stale, 1)
		} else {
			p.take(c, packet)
		}
	}
	if c.turned = p.now; c.socket.Emptied() {
		c.stops = p.stops
	}
	if c.prompt {
		_ = c.socket.Control(acknowledge)
	}
	if c.socket.Unsent() > 0 { // an answer of TLS's or the WebSocket's own
		p.flush(c)
	}
	if err != poll.ErrLater {
		p.drop(c)
	}
}

func (p *pump) take(c *strand, packet []byte) {
	l := c.lane
	h, _ := wire.ParseHeader(packet) // or the relay does not keep it
	if !p.intake.Take(relay.Peer{Addr: l.from, TLS: true, Browser: l.streams.browsers}, packet) {
		if c.wasted++; !c.shown && c.wasted == mostWasted {
			c.socket.Close()
		}
		return
	}
	if l.heard = p.now; !c.shown {
		c.shown = true
		l.streams.receiveGuest(c.socket)
	}
	// Anyone who has seen a Ping can repeat it, and one ticket can Join on any number of connections.
	if h.Type.Sealed() && !l.seated {
		l.seated = true
		l.streams.welcome(c.socket)
		l.streams.hold(l, berth{h.Seat, h.From})
	}
}

// write gives what waits for a lane to those of its connections that have room, in turn.
// It makes a TLS record of each packet, so that none waits for the segments of a later one.
func (p *pump) write(l *lane) {
	meter := &p.server.plane.Meter
	if p.intake.ShedsPictures() {
		meter.Drop(datapath.Shed, l.queue.shed(p.now-datapath.Late))
	}
	for more := l.queue.waiting(); more; {
		c := p.nextWithRoom(l)
		if c == nil {
			return
		}
		c.socket.Borrow(p.buffer[:])
		for room := true; room && more; room = len(l.strands) == 1 && c.socket.Unsent() < p.gather {
			more = p.writeOne(c) && l.queue.waiting()
		}
		p.flush(c)
	}
}

// writeOne reports whether the lane had a packet that may go now.
func (p *pump) writeOne(c *strand) bool {
	framed, dropped := c.lane.queue.pop(p.server.clock.now()) // not the batch's time, as the process may have been stopped since
	if p.server.plane.Meter.Drop(datapath.TLSBacklog, dropped); framed == nil {
		return false
	}
	if _, err := c.out.Write(framed); err != nil {
		c.socket.Close()
	}
	c.written, p.packets, p.bytes = true, p.packets+1, p.bytes+len(framed)
	recycle(framed)
	return true
}

// nextWithRoom may return nil. The poller then tells when a connection has room. Any but the first has none until it has sent all that it was given.
func (p *pump) nextWithRoom(l *lane) *strand {
	for range l.strands {
		l.turn = (l.turn + 1) % len(l.strands)
		c := l.strands[l.turn]
		if c.awaited {
			continue
		}
		if c.socket == l.first || !c.written || c.socket.Writable() {
			c.written = false
			return c
		}
		p.await(c, true)
	}
	return nil
}

// flush leaves a connection that fails for its next read to end.
func (p *pump) flush(c *strand) {
	failed := c.socket.Flush() != nil
	if failed {
		c.socket.Close()
	}
	if failed || c.socket.Unsent() > 0 {
		p.await(c, true)
	}
}

func (p *pump) await(c *strand, on bool) {
	if c.awaited != on && p.poller.AwaitWritable(c.socket, on) != nil {
		c.socket.Close()
	}
	c.awaited = on
}

// resume is for a connection that has room again.
func (p *pump) resume(c *strand) {
	if p.flush(c); c.socket.Unsent() == 0 {
		p.await(c, false)
		p.write(c.lane)
	}
}
