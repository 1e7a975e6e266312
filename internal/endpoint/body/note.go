package body

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// Every party can open a note, and any can choose the tag that a goodbye is For. So a note ends with the device that each is for.
//
//	note = goodbye... [endOfGoodbyes holder(8)...]

// endOfGoodbyes is a goodbye that cannot be parsed, so that a reader which knows of no holders stops there.
var endOfGoodbyes = func() []byte {
	b := Goodbye{}.Append(nil)
	b[len(b)-1] = 0xff
	return b
}()

// AppendNote takes a holder for each goodbye.
func AppendNote(b []byte, all []Goodbye, holders []uint64) []byte {
	for _, g := range all {
		b = g.Append(b)
	}
	b = append(b, endOfGoodbyes...)
	for _, h := range holders {
		b = binary.BigEndian.AppendUint64(b, h)
	}
	return b
}

// ParseNote returns the goodbyes that may be for a device, up to any that is malformed.
func ParseNote(b []byte, holder uint64) (all []Goodbye) {
	for len(b) > 0 && !bytes.HasPrefix(b, endOfGoodbyes) {
		g, rest, err := ParseGoodbye(b)
		if err != nil {
			return all
		}
		all, b = append(all, g), rest
	}
	holders := slices.Collect(slices.Chunk(bytes.TrimPrefix(b, endOfGoodbyes), 8))
	for i := min(len(all), len(holders)) - 1; i >= 0; i-- {
		if !bytes.Equal(holders[i], binary.BigEndian.AppendUint64(nil, holder)) {
			all = slices.Delete(all, i, i+1)
		}
	}
	return all
}
