// Package tcp models Linux's TCP packet by packet, in virtual time: CUBIC with
// HyStart, SACK, RACK and tail loss probes, proportional rate reduction and
// delayed acknowledgements. It carries counts of bytes, not the bytes.
// It leaves out the receive window and the undoing of spurious recoveries.
package tcp

import (
	"time"

	"github.com/harborline/harborline/internal/proving/timeline"
)

// Sizes on a 1500-byte path, with IPv4 and timestamps.
const (
	HeaderBytes = 52
	MSS         = 1448
)

// Linux's defaults.
const (
	ackDelay      = 40 * time.Millisecond
	quickAcks     = 16 // segments acknowledged one by one at the start
	linearRetries = 4  // net.ipv4.tcp_syn_linear_timeouts
)

// A Segment is one packet. Segments are numbered from 0, in place of bytes.
type Segment struct {
	syn, synAck bool
	number      int
	bytes       int
	ack         int     // every segment below this has arrived
	sacks       [3]span // and these
}

type span struct{ from, to int }

// Size returns the segment's IP bytes.
func (s Segment) Size() int { return HeaderBytes + s.bytes }

// Number returns the place of a segment with data, which is the same when it is sent again.
func (s Segment) Number() (number int, hasData bool) { return s.number, s.bytes > 0 }

// IsSyn reports whether the segment asks to open a connection.
func (s Segment) IsSyn() bool { return s.syn }

// A Conn is one end of a connection. Set its callbacks before using it.
type Conn struct {
	// Send puts a segment on the network.
	Send func(Segment)
	// Readable, if set, hears how many bytes have arrived in order so far.
	Readable func(total int)
	// Writable, if set, is called when an acknowledgement may have made room.
	Writable func()
	// MSS is the most bytes in a segment. Lower it at both ends, as TCP_MAXSEG at either does.
	MSS int

	line         *timeline.Timeline
	open, closed bool
	greeted      time.Duration // when the last SYN or SYN-ACK was sent
	greetings    int
	sender
	receiver
	retry, delayedAck timeline.Timer
}

// New returns an end that accepts a connection, or opens one with Dial.
func New(line *timeline.Timeline) *Conn {
	c := &Conn{MSS: MSS, line: line, sender: sender{window: newCubic()}}
	c.retry.Fire = c.timeout
	c.delayedAck.Fire = func() { c.emit(Segment{}) }
	return c
}

// Dial opens the connection.
func (c *Conn) Dial() {
	c.greet(Segment{syn: true})
	c.line.Set(&c.retry, c.line.Now()+time.Second<<min(max(0, c.greetings-linearRetries-1), 6))
}

// Write queues n bytes and sends them as soon as the window allows, with no Nagle delay.
func (c *Conn) Write(n int) {
	c.unsent += n
	c.transmit()
}

// Unsent returns the bytes that were written but have not been sent once.
func (c *Conn) Unsent() int { return c.unsent }

// Unacknowledged returns the bytes that were written and are not yet acknowledged in order, as SIOCOUTQ does.
func (c *Conn) Unacknowledged() int {
	bytes := c.unsent
	for i := range c.flight {
		bytes += c.flight[i].bytes
	}
	return bytes
}

// Trip returns the smoothed round trip.
func (c *Conn) Trip() time.Duration { return c.rtt.smooth }

// Resending reports whether it is recovering from a loss.
func (c *Conn) Resending() bool { return c.phase != flowing }

// TimedOut reports whether the retransmission timer has run out since anything was last acknowledged.
func (c *Conn) TimedOut() bool { return c.backoff > 0 }

// Stalled returns how long data has waited with nothing being acknowledged.
func (c *Conn) Stalled() time.Duration {
	if len(c.flight) == 0 {
		return 0
	}
	return c.line.Now() - c.progressed
}

// Close stops the end at once, and tells the other nothing.
func (c *Conn) Close() {
	c.closed = true
	c.line.Stop(&c.retry)
	c.line.Stop(&c.delayedAck)
}

// Receive takes a segment from the other end.
func (c *Conn) Receive(s Segment) {
	switch {
	case c.closed:
		return
	case s.syn:
		c.greet(Segment{synAck: true})
		return
	case !c.open:
		c.open = true
		c.line.Stop(&c.retry)
		if c.greetings == 1 {
			c.rtt.sample(c.line.Now() - c.greeted)
		}
	}
	c.acknowledged(s)
	before := c.total
	urgent := s.synAck || s.bytes > 0 && c.arrived(s, c.MSS)
	c.owesAck = c.owesAck || s.synAck || s.bytes > 0
	if c.total > before && c.Readable != nil {
		c.Readable(c.total)
	}
	c.transmit()
	if c.Writable != nil && !c.closed {
		c.Writable()
	}
	switch {
	case !c.owesAck || c.closed:
	case urgent:
		c.emit(Segment{})
	case !c.delayedAck.IsSet():
		c.line.Set(&c.delayedAck, c.line.Now()+ackDelay)
	}
}

func (c *Conn) greet(s Segment) {
	c.greeted = c.line.Now()
	c.greetings++
	c.Send(s)
}

// emit sends a segment, which acknowledges all that has arrived.
func (c *Conn) emit(s Segment) {
	s.ack, s.sacks = c.next, c.sacks()
	c.owesAck, c.unacked = false, 0
	c.line.Stop(&c.delayedAck)
	c.Send(s)
}

// A receiver puts segments back in order.
type receiver struct {
	next    int   // the first segment that is missing
	total   int   // bytes before it
	ahead   []int // the sizes of segments from next on; 0 for a hole
	newest  int   // the last segment to arrive
	owesAck bool
	unacked int // bytes since the last acknowledgement
}

// arrived takes a data segment and reports whether to acknowledge it at once.
func (r *receiver) arrived(s Segment, mss int) bool {
	if s.number < r.next {
		return true
	}
	disorder := s.number > r.next || len(r.ahead) > 0
	for len(r.ahead) <= s.number-r.next {
		r.ahead = append(r.ahead, 0)
	}
	r.ahead[s.number-r.next], r.newest = s.bytes, s.number
	for len(r.ahead) > 0 && r.ahead[0] > 0 {
		r.total += r.ahead[0]
		r.next, r.ahead = r.next+1, r.ahead[1:]
	}
	r.unacked += s.bytes
	return disorder || r.unacked > mss || r.next <= quickAcks
}

// sacks lists the run that holds the newest arrival, and the highest other runs.
func (r *receiver) sacks() (runs [3]span) {
	others := 1
	for end := len(r.ahead); end > 0; end-- {
		start := end
		for start > 0 && r.ahead[start-1] > 0 {
			start--
		}
		run := span{r.next + start, r.next + end}
		if run.from <= r.newest && r.newest < run.to {
			runs[0] = run
		} else if start < end && others < len(runs) {
			runs[others] = run
			others++
		}
		end = start
	}
	return runs
}
