// Package channel carries small records from one party to another, once each and in order.
//
// Each segment holds the oldest bytes that are not acknowledged, so segments may be lost,
// repeated or reordered, and nothing is put together out of order. That limits a channel to one
// segment for each round trip, which keeps it from crowding media out of a thin link. A cap
// on data makes no round trip longer, so there it has a Rate.
//
//	segment = have(varint) [from(varint) bytes]
//	bytes   = a run of records, each after its length (varint)
package channel

import (
	"encoding/binary"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// MaxRecord is the longest record.
	MaxRecord = 4096 + 1
	// window is the most bytes in a segment, which fits any datagram.
	window = 900
	// leastGap gathers a burst of records into one segment.
	leastGap = 20 * time.Millisecond
	// A segment is repeated after twice the round trip, within these bounds. Loss is likelier than
	// an outage, so only after steadyTries does the wait grow, by half each time.
	firstRetry, lastRetry = 100 * time.Millisecond, time.Second
	steadyTries           = 5

	never = time.Duration(1 << 62)
)

// A Channel is one end. The zero value is ready. It is not safe for concurrent use.
type Channel struct {
	out          []byte // from acked on
	acked, sent  uint64
	sentAt, trip time.Duration
	// Tries counts the segments since the other end last acknowledged anything.
	Tries int
	// Rate is the most bytes that it sends in a second, beyond one segment, or 0 for no limit. Those so far take until spent.
	Rate  float64
	spent time.Duration
	// Crowded says that a queue stands in the way, which every repeat would add to.
	Crowded bool
	// urgent is where the last record ends that must not wait for that.
	urgent uint64

	in   []byte // the start of a record
	have uint64
	owed bool
}

// Send queues a record that the Rate does not hold back. It takes along those ahead of it.
func (c *Channel) Send(record []byte) {
	c.SendRationed(record)
	c.urgent = c.Mark()
}

// SendRationed queues a record that keeps to the Rate.
func (c *Channel) SendRationed(record []byte) {
	c.out = append(binary.AppendUvarint(c.out, uint64(len(record))), record...)
}

// Backlog is how many bytes are not yet acknowledged.
func (c *Channel) Backlog() int { return len(c.out) }

// Mark names all that has been queued so far.
func (c *Channel) Mark() uint64 { return c.acked + uint64(len(c.out)) }

// Delivered reports whether all that a Mark named has been acknowledged.
func (c *Channel) Delivered(mark uint64) bool { return c.acked >= mark }

func (c *Channel) end() uint64 { return c.acked + uint64(min(len(c.out), window)) }

// Due returns when the next segment is to be sent.
func (c *Channel) Due() time.Duration {
	if c.owed {
		return 0
	}
	return c.dataDue()
}

func (c *Channel) dataDue() time.Duration {
	if c.Rate == 0 || !c.Delivered(c.urgent) {
		return c.turn()
	}
	return max(c.turn(), c.spent-c.takes(window-(c.end()-c.acked)))
}

func (c *Channel) takes(bytes uint64) time.Duration {
	return time.Duration(float64(bytes) / c.Rate * float64(time.Second))
}

// turn is when data is due, but for the Rate.
func (c *Channel) turn() time.Duration {
	switch {
	case len(c.out) == 0:
		return never
	case c.sent < c.end():
		return c.sentAt + leastGap
	}
	wait := max(2*c.trip, firstRetry)
	if c.Crowded {
		wait = max(wait, lastRetry/2)
	}
	for i := steadyTries; i < c.Tries && wait < lastRetry; i++ {
		wait += wait / 2
	}
	return c.sentAt + min(wait, lastRetry)
}

// AppendSegment appends the segment that is due.
func (c *Channel) AppendSegment(now time.Duration, b []byte) []byte {
	b, c.owed = binary.AppendUvarint(b, c.have), false
	if now < c.dataDue() {
		return b
	}
	c.sent, c.sentAt = c.end(), now
	if c.Tries++; c.Rate > 0 {
		c.spent = max(c.spent, now) + c.takes(c.sent-c.acked)
	}
	return append(binary.AppendUvarint(b, c.acked), c.out[:c.sent-c.acked]...)
}

// Receive takes a segment, and passes on each record that it completes. The record is valid only during that call.
func (c *Channel) Receive(now time.Duration, b []byte, deliver func([]byte)) error {
	acked, n := binary.Uvarint(b)
	if n <= 0 || acked > c.sent {
		return wire.ErrMalformed
	}
	if acked > c.acked {
		if c.Tries == 1 {
			c.trip = now - c.sentAt
		}
		c.out, c.acked, c.Tries = c.out[acked-c.acked:], acked, 0
	}
	if b = b[n:]; len(b) == 0 {
		return nil
	}
	from, n := binary.Uvarint(b)
	if n <= 0 || from > c.have {
		return wire.ErrMalformed
	}
	if b, c.owed = b[n:], true; c.have-from >= uint64(len(b)) {
		return nil
	}
	if size, n := binary.Uvarint(c.in); n < 0 || size > MaxRecord {
		return wire.ErrMalformed // for good, so that a liar costs no more memory
	}
	c.in, c.have = append(c.in, b[c.have-from:]...), from+uint64(len(b))
	for {
		size, n := binary.Uvarint(c.in)
		if n <= 0 || size > MaxRecord || uint64(len(c.in)-n) < size {
			return nil
		}
		record := c.in[n:][:size]
		c.in = c.in[n+int(size):]
		deliver(record)
	}
}
