package bulk

import (
	"bytes"
	"crypto/sha256"
	"hash"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A change of status is told repeats times, and no oftener than tellEvery.
const repeats, tellEvery = 3, 100 * time.Millisecond

// askAfter is how long a sender may leave a file unmentioned before it is asked. It may have given the file up while we slept.
const askAfter = 3 * lastRetry

// An Incoming is a file that we were offered.
type Incoming struct {
	transfer
	// Confirms is for a reader that passes the bytes on, and so says by Confirm when they have got there.
	Confirms bool

	number uint32
	// ring holds a window from read on, and has marks its blocks that lie beyond arrived.
	ring []byte
	has  []bool
	hash hash.Hash
	sum  []byte
	// whole says that all has arrived, and matches sum.
	whole bool

	owed   int
	toldAt time.Duration
}

// Accept asks for the file.
func (in *Incoming) Accept() {
	blocks := (min(in.Size, window-1) + block) / block
	in.accepted, in.ring, in.has, in.hash = true, make([]byte, blocks*block), make([]bool, blocks), sha256.New()
	in.owed, in.toldAt = repeats, -tellEvery
}

// Cancel refuses the file, or gives it up, unless it has ended.
func (in *Incoming) Cancel() {
	if in.accepted {
		in.end(Cancelled)
	} else {
		in.end(Refused)
	}
}

func (in *Incoming) end(how Outcome) {
	if in.Outcome == Open {
		in.Outcome, in.ring, in.has, in.shared.Moved = how, nil, nil, true
		in.owed, in.toldAt = repeats, -tellEvery
	}
}

// Read takes the next bytes, if any have arrived. The last waits for the checksum, so whoever has read Size bytes has the right ones.
func (in *Incoming) Read(b []byte) (n int) {
	if in.ring == nil {
		return 0
	}
	upTo := in.arrived
	if !in.whole {
		upTo = max(min(upTo, in.Size-1), 0)
	}
	b = b[:min(int64(len(b)), upTo-in.read)]
	n = copy(b, in.ring[in.read%window:])
	if n += copy(b[n:], in.ring); n > 0 {
		in.read, in.owed = in.read+int64(n), repeats
	}
	if !in.Confirms {
		in.Confirm()
	}
	return n
}

// AllRead reports whether Read has given the whole file.
func (in *Incoming) AllRead() bool { return in.whole && in.read == in.Size }

// Confirm tells the sender that the file is Done, if it is AllRead.
func (in *Incoming) Confirm() {
	if in.AllRead() {
		in.end(Done)
	}
}

func (in *Incoming) take(c body.Chunk) error {
	if in.ring == nil {
		return nil
	}
	from, to := int64(c.Offset), int64(c.Offset)+int64(len(c.Data))
	cutRight := from%block == 0 && (to%block == 0 || to == in.Size)
	if !cutRight || to > min(in.Size, in.read+window) {
		return wire.ErrMalformed
	}
	for at := max(from, in.arrived); at < to; at += block {
		copy(in.ring[at%window:][:block], c.Data[at-from:])
		in.has[at%window/block] = true
	}
	for in.arrived < in.Size && in.has[in.arrived%window/block] {
		at, n := in.arrived%window, min(block, in.Size-in.arrived)
		in.hash.Write(in.ring[at:][:n])
		in.has[at/block], in.arrived = false, in.arrived+n
	}
	in.owed = repeats
	in.verify()
	return nil
}

func (in *Incoming) takeSum(sum []byte) {
	if in.owed = max(in.owed, 1); in.ring != nil && in.sum == nil && len(sum) > 0 {
		in.sum = bytes.Clone(sum)
		in.verify()
	}
}

func (in *Incoming) verify() {
	if in.sum == nil || in.arrived < in.Size {
		return
	}
	if in.whole = bytes.Equal(in.sum, in.hash.Sum(nil)); !in.whole {
		in.end(Corrupt)
	}
}

func (in *Incoming) due() time.Duration {
	switch {
	case in.owed > 0:
		return in.toldAt + tellEvery
	case in.Outcome == Open && !in.whole:
		return in.toldAt + askAfter
	}
	return never
}

func (in *Incoming) status() body.FileStatus {
	return body.FileStatus{
		Number: in.number, Ended: byte(in.Outcome), Accepted: in.accepted, HasSum: in.sum != nil, Arrived: uint32(in.arrived), Read: uint32(in.read),
	}
}
