package wire

import (
	"bufio"
	"io"
)

// PrefixSize is the length that goes before each packet on a TLS connection.
const PrefixSize = 2

// Framed returns a copy of a packet behind its length.
func Framed(packet []byte) []byte {
	return append(be.AppendUint16(make([]byte, 0, PrefixSize+len(packet)), uint16(len(packet))), packet...)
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
