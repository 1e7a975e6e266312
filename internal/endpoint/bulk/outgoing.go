package bulk

import (
	"hash"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// An offer with news in it is repeated after firstRetry, and then ever less often. Any other is after lastRetry.
const firstRetry, lastRetry = 150 * time.Millisecond, time.Second

// An Outgoing is a file that we send.
type Outgoing struct {
	transfer
	// Hurry lets it take room from the picture.
	Hurry bool

	// data is what has been written, from arrived on. All before cut has been sent, in chunks.
	data   []byte
	cut    int64
	chunks []chunk
	hash   hash.Hash

	askAt, retry time.Duration
	// heard says that its receiver has answered.
	heard bool
}

// A chunk is bytes that are on their way, in its cargo. With none, they are to be sent again.
type chunk struct {
	from, to int64
	cargo    *flight.Cargo
}

func (o *Outgoing) written() int64 { return o.arrived + int64(len(o.data)) }

// Unwritten is how many bytes of its Size Write has yet to be given.
func (o *Outgoing) Unwritten() int64 { return o.Size - o.written() }

// Room is how many bytes Write would take now.
func (o *Outgoing) Room() int {
	if !o.accepted || o.Outcome != Open {
		return 0
	}
	return int(min(o.read+window, o.Size) - o.written())
}

// Write takes as much of the file's next bytes as there is Room for.
func (o *Outgoing) Write(b []byte) int {
	b = b[:min(len(b), o.Room())]
	o.data = append(o.data, b...)
	if o.hash.Write(b); len(b) > 0 && o.Unwritten() == 0 {
		o.askAt, o.retry = 0, 0
	}
	return len(b)
}

// Cancel gives it up, unless it has ended.
func (o *Outgoing) Cancel() { o.end(Cancelled) }

func (o *Outgoing) end(how Outcome) {
	if o.Outcome == Open {
		o.Outcome, o.data, o.chunks, o.askAt, o.retry = how, nil, nil, 0, 0
		o.shared.Moved = true
	}
}

func (o *Outgoing) ask(now time.Duration) body.FileOffer {
	o.retry = min(max(o.retry+o.retry/2, firstRetry), lastRetry)
	o.askAt, o.hurried = now+o.retry, o.Hurry
	offer := body.FileOffer{Number: uint32(o.ID), Ended: byte(o.Outcome), Accepted: o.accepted, Hurry: o.Hurry, File: o.File}
	if o.Unwritten() == 0 {
		offer.Sum = o.hash.Sum(nil)
	}
	return offer
}

func (o *Outgoing) take(s body.FileStatus) {
	if o.heard = true; o.Outcome != Open {
		return
	}
	o.accepted = o.accepted || s.Accepted
	if arrived := int64(s.Arrived); o.arrived < arrived && arrived <= o.cut {
		o.data, o.arrived = o.data[arrived-o.arrived:], arrived
		o.chunks = slices.DeleteFunc(o.chunks, func(c chunk) bool { return c.to <= arrived })
	}
	o.read = max(o.read, min(int64(s.Read), o.arrived))
	switch {
	case s.Ended == byte(Done) && o.read == o.Size:
		o.end(Done)
	case s.Ended != 0:
		o.end(failure(s.Ended))
	case s.HasSum || o.Unwritten() > 0:
		o.retry = lastRetry
	}
}

// sendable is the end of the whole blocks that have been written.
func (o *Outgoing) sendable() int64 {
	if o.Unwritten() == 0 {
		return o.Size
	}
	return o.written() / block * block
}

// A Chance is one to send one chunk.
type Chance struct {
	To wire.Slot
	// Room is the most that the Media body may hold.
	Room int
	// A chunk that was sent before Overdue is lost if there is still no word of it.
	Overdue flight.Seconds
}

// lost reports whether a chunk is to go again. The first one must, whatever the acknowledgements say, if the status does not pass it.
func (c chunk) lost(s Chance, first bool) bool {
	if c.cargo == nil {
		return true
	}
	sent, _ := c.cargo.SentAt(s.To)
	missing := c.cargo.Missing(s.To, 0)
	unheard := first || missing > 0
	return missing == 1 || unheard && sent < s.Overdue
}

// next returns the first chunk that was lost, or else a new one, or nil.
func (o *Outgoing) next(s Chance) *chunk {
	i := 0
	for i < len(o.chunks) && !o.chunks[i].lost(s, i == 0) {
		i++
	}
	most := int64(s.Room-body.ChunkOverhead) / block * block
	if i == len(o.chunks) {
		if o.Outcome != Open || o.cut >= o.sendable() {
			return nil
		}
		o.chunks = append(o.chunks, chunk{from: o.cut, to: min(o.cut+most, o.sendable())})
		o.cut = o.chunks[i].to
	}
	from, to := max(o.chunks[i].from, o.arrived), o.chunks[i].to
	if to > from+most {
		o.chunks = slices.Insert(o.chunks, i+1, chunk{from: from + most, to: to})
	}
	o.chunks[i] = chunk{from, min(to, from+most), new(flight.Cargo)}
	return &o.chunks[i]
}

// Next returns a chunk to send at once, and the cargo to put aboard its packet, or nil. Files take turns, and those in a hurry go first.
// The bytes are valid until the next call of any method.
func (p *Pair) Next(s Chance) ([]byte, *flight.Cargo) {
	for _, hurried := range [...]bool{true, false} {
		for range p.out {
			p.turn = (p.turn + 1) % len(p.out)
			o := p.out[p.turn]
			if o.Hurry != hurried {
				continue
			}
			if c := o.next(s); c != nil {
				p.scratch = body.Chunk{Number: uint32(o.ID), Offset: uint32(c.from), Data: o.data[c.from-o.arrived : c.to-o.arrived]}.Append(p.scratch[:0])
				return p.scratch, c.cargo
			}
		}
	}
	return nil, nil
}
