package body

import (
	"encoding/binary"
	"math"

	"github.com/harborline/harborline/internal/endpoint/event"
)

// These start the Feedback bodies that speak of a file. Each has all of its writer's state, so a lost one needs no repair.
const (
	TagFileOffer = 8 + iota
	TagFileStatus
)

// A FileOffer is what a sender says of a file. It draws a FileStatus.
type FileOffer struct {
	Number uint32
	// Ended is why it has given up, or 0.
	Ended byte
	// Accepted says that it has heard so. Until then it describes the File, and afterwards gives its Sum, once it has that.
	Accepted bool
	Hurry    bool
	event.File
	Sum []byte
}

// Append appends the offer.
func (o FileOffer) Append(b []byte) []byte {
	b = append(appendNumber(append(b, TagFileOffer), o.Number), o.Ended, flags(o.Accepted, o.Hurry))
	if o.Accepted {
		return appendBytes(b, o.Sum)
	}
	return appendBytes(appendBytes(binary.AppendUvarint(b, uint64(o.Size)), []byte(o.Name)), []byte(o.Type))
}

// ParseFileOffer reads a body that starts with TagFileOffer. The Sum refers to b.
func ParseFileOffer(b []byte) (FileOffer, error) {
	r := reader{rest: b[1:]}
	o := FileOffer{Number: r.number(), Ended: r.byte()}
	is := r.byte()
	if o.Accepted, o.Hurry = is&1 != 0, is&2 != 0; o.Accepted {
		o.Sum = r.bytes()
	} else {
		o.Size, o.Name, o.Type = int64(r.upTo(math.MaxInt64)), string(r.bytes()), string(r.bytes())
	}
	return o, r.err()
}

// A FileStatus is what a receiver says of a file.
type FileStatus struct {
	Number uint32
	// Ended is how, or 0.
	Ended            byte
	Accepted, HasSum bool
	// Arrived counts the bytes that it has with no gap, and Read those of them that its application has taken.
	Arrived, Read uint32
}

// Append appends the status.
func (s FileStatus) Append(b []byte) []byte {
	b = append(appendNumber(append(b, TagFileStatus), s.Number), s.Ended, flags(s.Accepted, s.HasSum))
	return appendNumber(appendNumber(b, s.Arrived), s.Read)
}

// ParseFileStatus reads a body that starts with TagFileStatus.
func ParseFileStatus(b []byte) (FileStatus, error) {
	r := reader{rest: b[1:]}
	s := FileStatus{Number: r.number(), Ended: r.byte()}
	has := r.byte()
	s.Accepted, s.HasSum, s.Arrived, s.Read = has&1 != 0, has&2 != 0, r.number(), r.number()
	return s, r.err()
}

// A Chunk is part of a file. It is the Data of a Media body that says so.
type Chunk struct {
	Number, Offset uint32
	Data           []byte
}

// ChunkOverhead is the most that a Media body with nothing else takes beyond a chunk's Data.
const ChunkOverhead = 3 + 5 + 5

// Append appends the chunk.
func (c Chunk) Append(b []byte) []byte {
	return append(appendNumber(appendNumber(b, c.Number), c.Offset), c.Data...)
}

// ParseChunk reads a chunk, which then refers to b.
func ParseChunk(b []byte) (Chunk, error) {
	r := reader{rest: b}
	c := Chunk{Number: r.number(), Offset: r.number()}
	c.Data = r.rest
	return c, r.err()
}
