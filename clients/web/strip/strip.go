// Package strip makes a Go program's WebAssembly module two fifths smaller to download, and changes none of the code that runs.
//
// The linker's -s leaves every line number in, and cuts the data into 75,000 pieces whose addresses do not compress.
// A module from a release of Go that is not known here still works, but is hardly smaller. See journal/first-visit.md.
package strip

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

// From the WebAssembly specification's binary format.
const (
	preamble      = 8
	customSection = 0
	codeSection   = 10
	dataSection   = 11
	i32Const, end = 0x41, 0x0b
)

// A cursor consumes bytes, and panics if they run out.
type cursor []byte

func (c *cursor) number() int {
	v, n := binary.Uvarint(*c)
	*c = (*c)[max(n, 1):]
	return int(v)
}

func (c *cursor) take(n int) cursor {
	b := (*c)[:n]
	*c = (*c)[n:]
	return b
}

func sized(b []byte) []byte { return append(binary.AppendUvarint(nil, uint64(len(b))), b...) }

func blame(err *error) {
	if p := recover(); p != nil {
		*err = fmt.Errorf("the module is not as Go's linker writes one: %v", p)
	}
}

// section cuts a module round one of its sections.
func section(wasm []byte, id int) (before []byte, body cursor, after []byte) {
	for rest := cursor(wasm[preamble:]); ; {
		before = wasm[:len(wasm)-len(rest)]
		found := rest.number() == id
		if body := rest.take(rest.number()); found {
			return before, body, rest
		}
	}
}

// Module strips what Go's linker wrote. A panic in it then names its functions, but not their lines.
func Module(wasm []byte) (_ []byte, err error) {
	defer blame(&err)
	before, data, after := section(wasm, dataSection)
	memory := load(data)
	if isKnown(wasm) {
		dropP256(memory) // while inlined functions still have names
		dropLines(memory)
	}
	oneSegment := append([]byte{1, 0, i32Const, 0, end}, sized(memory)...)
	return slices.Concat(before, []byte{dataSection}, sized(oneSegment), after), nil
}

// load returns the memory that a data section describes.
func load(section cursor) (memory []byte) {
	for range section.number() {
		if !bytes.Equal(section.take(2), []byte{0, i32Const}) {
			panic("a segment has no fixed address")
		}
		at := section.number()
		section.take(1)
		data := section.take(section.number())
		memory = append(memory, make([]byte, max(at+len(data)-len(memory), 0))...)
		copy(memory[at:], data)
	}
	return memory
}
