package body

import (
	"encoding/binary"
	"math"

	"github.com/harborline/harborline/internal/endpoint/event"
)

// A Mark is an event.Mark in terms that all parties share. The zero value is no mark.
type Mark struct {
	// Stay is the first half of the id of any of the Party's runs.
	Party  string
	Stay   uint32
	Stream event.Stream
	Frame  uint32
	Lines  [][]event.Point
}

// Append appends the mark.
func (m Mark) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(appendBytes(b, []byte(m.Party)), m.Stay)
	b = appendNumber(appendNumber(b, m.Stream.Track()), m.Frame)
	for _, line := range m.Lines {
		b = appendNumber(b, len(line))
		for _, point := range line {
			for _, share := range point {
				b = binary.BigEndian.AppendUint16(b, uint16(share*math.MaxUint16+0.5))
			}
		}
	}
	return b
}

// ParseMark reads a mark.
func ParseMark(b []byte) (m Mark, _ error) {
	r := reader{rest: b}
	m.Party, m.Stay = string(r.bytes()), r.uint32()
	m.Stream, m.Frame = event.StreamOf(event.Video, int(r.upTo(event.Tracks-1))), r.number()
	for room := event.MaxMarkPoints; len(r.rest) > 0 && !r.bad; {
		line := make([]event.Point, r.upTo(uint64(room)))
		for i := range line {
			line[i] = event.Point{float32(r.uint16()) / math.MaxUint16, float32(r.uint16()) / math.MaxUint16}
		}
		m.Lines, room, r.bad = append(m.Lines, line), room-len(line), r.bad || len(line) == 0
	}
	return m, r.err()
}
