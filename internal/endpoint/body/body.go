package body

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// Max is the longest body that fits a datagram on an ordinary path. Media may be Wider by so much on one that has passed that.
const Max, Wider = wire.BaseDatagram - wire.HeaderSize - wire.MostTags, wire.MaxDatagram - wire.BaseDatagram

// Overhead is what a body costs on the wire beyond its own length.
const Overhead = wire.IPOverhead + wire.HeaderSize + wire.TagSize

// Tick is the unit of times, fine enough to time one packet at 20 Mbit/s to a tenth.
const Tick = 50 * time.Microsecond

// longest bounds any time read from a peer, so that sums of a few cannot overflow.
const longest = 90 * 365 * 24 * time.Hour

// A reader consumes a body, and remembers if it ran out or met nonsense.
type reader struct {
	rest []byte
	bad  bool
}

func (r *reader) err() error {
	if r.bad {
		return wire.ErrMalformed
	}
	return nil
}

func (r *reader) upTo(limit uint64) uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 || v > limit {
		r.bad, r.rest = true, nil
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func (r *reader) signed(limit int64) int64 {
	v := r.upTo(2 * uint64(limit))
	return int64(v>>1) ^ -int64(v&1)
}

func (r *reader) number() uint32 { return uint32(r.upTo(math.MaxUint32)) }

func (r *reader) time(unit time.Duration) time.Duration {
	return time.Duration(r.upTo(uint64(longest/unit))) * unit
}

func (r *reader) offset() time.Duration { return time.Duration(r.signed(int64(longest/Tick))) * Tick }

func (r *reader) take(n int) []byte {
	if n > len(r.rest) {
		r.bad, r.rest = true, nil
		return make([]byte, n)
	}
	b := r.rest[:n]
	r.rest = r.rest[n:]
	return b
}

func (r *reader) byte() byte     { return r.take(1)[0] }
func (r *reader) uint16() uint16 { return binary.BigEndian.Uint16(r.take(2)) }
func (r *reader) uint32() uint32 { return binary.BigEndian.Uint32(r.take(4)) }
func (r *reader) bytes() []byte  { return r.take(int(r.upTo(Max))) }

func appendNumber[T int | uint32](b []byte, n T) []byte { return binary.AppendUvarint(b, uint64(n)) }

func appendTime(b []byte, t, unit time.Duration) []byte {
	return binary.AppendUvarint(b, uint64(max(t, 0)/unit))
}

func appendOffset(b []byte, t time.Duration) []byte { return binary.AppendVarint(b, int64(t/Tick)) }

func appendBytes(b, data []byte) []byte { return append(appendNumber(b, len(data)), data...) }

// flags packs booleans, the first into the lowest bit.
func flags(bits ...bool) (b byte) {
	for i, set := range bits {
		if set {
			b |= 1 << i
		}
	}
	return b
}
