package durable

import (
	"bytes"
	"fmt"
	"hash/crc32"
)

// lineOverhead is what AppendLine adds to its text: a space, a checksum and a newline.
const lineOverhead = 10

// AppendLine appends some text, which must have no newline, as a line that shows any damage.
func AppendLine(b, text []byte) []byte { return appendSum(append(b, text...), text) }

func appendSum(b, text []byte) []byte { return fmt.Appendf(b, " %08x\n", crc32.ChecksumIEEE(text)) }

// ReadLine returns the text that AppendLine was given, or nil if the line is torn or damaged.
func ReadLine(line []byte) []byte {
	if end := len(line) - lineOverhead; end >= 0 && bytes.Equal(line[end:], appendSum(nil, line[:end])) {
		return line[:end]
	}
	return nil
}
