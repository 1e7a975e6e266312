package wire

import (
	"bufio"
	"io"
)

// PrefixSize is the length that goes before each packet on a TLS connection.
const PrefixSize = 2

// Framed returns a copy of a packet behind its length.
func Framed(packet []byte) []byte {
	return AppendFramed(make([]byte, 0, PrefixSize+len(packet)), packet)
}

// AppendFramed appends what Framed returns.
func AppendFramed(b, packet []byte) []byte {
	return append(be.AppendUint16(b, uint16(len(packet))), packet...)
}

// A Stream reads Framed packets. It is not safe for concurrent use.
type Stream struct{ in *bufio.Reader }

// NewStream reads from r.
func NewStream(r io.Reader) Stream { return Stream{bufio.NewReaderSize(r, PrefixSize+MaxDatagram)} }

// Next returns a packet, which lasts until the next call. It fails on a length that no packet has.
func (s Stream) Next() ([]byte, error) {
	prefix, err := s.in.Peek(PrefixSize)
	if err != nil {
		return nil, err
	}
	size := int(be.Uint16(prefix))
	if size > MaxDatagram {
		return nil, ErrMalformed
	}
	framed, err := s.in.Peek(PrefixSize + size)
	if err != nil {
		return nil, err
	}
	s.in.Discard(len(framed)) // which leaves the bytes in place
	return framed[PrefixSize:], nil
}

// TCP takes every loss for congestion, and holds up all that follows it. So a busy lane
// is spread over several connections: see journal/tls.md.
const (
	// Strands is the most connections that one lane has.
	Strands = 8
	// WidenAfter is the bytes of Media, either way, after which a lane opens the rest. That takes three
	// round trips, and after a failover it must be done before a loss holds up the only connection.
	WidenAfter = 2000
	// FirstUnsent is what the kernel may hold unsent for a lane's first connection, so that small packets share
	// a segment while it is alone and its window is small. The others are given a packet only once they have sent the last.
	FirstUnsent = 2 * BaseDatagram
)

// MediaBytes is what a packet counts toward WidenAfter. A standby's lane, which the relay would not widen, carries none.
func MediaBytes(packet []byte) int {
	if len(packet) == 0 || Type(packet[0]) != Media {
		return 0
	}
	return len(packet)
}

// A Tie is a secret that the connections of one lane share. Each begins with it, and the relay echoes it.
type Tie [16]byte

// proxyMark leaves a Tie 104 secret bits.
const proxyMark = "via"

// MarkProxied says that the lane goes through a proxy, which may hold each packet until the last is acknowledged.
func (t *Tie) MarkProxied() { copy(t[:], proxyMark) }

// Proxied reports whether it is so marked.
func (t Tie) Proxied() bool { return string(t[:len(proxyMark)]) == proxyMark }

// Framed returns it behind a zero, which is no packet's Type.
func (t Tie) Framed() []byte { return Framed(append([]byte{0}, t[:]...)) }

// ParseTie reports whether what a Stream read is a Tie, and not a packet.
func ParseTie(b []byte) (Tie, bool) {
	if len(b) != 1+len(Tie{}) || b[0] != 0 {
		return Tie{}, false
	}
	return Tie(b[1:]), true
}
