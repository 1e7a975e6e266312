package strip

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// The opcodes that packing treats apart. returnAddress is its own: it stands for the i64.const that Go puts before each call.
const (
	block, loop, ifOp, br, brIf, brTable = 0x02, 0x03, 0x04, 0x0c, 0x0d, 0x0e
	i64Const, f32Const, f64Const         = 0x42, 0x43, 0x44
	returnAddress                        = 0xff
)

// firstFunction is the upper half of the return addresses in Go's first function, as in cmd/link/internal/wasm.
const firstFunction = 0x1000

// operands is how many numbers follow any other opcode.
func operands(op byte) int {
	switch {
	case op == 0x11, op >= 0x28 && op <= 0x3e: // call_indirect, loads and stores
		return 2
	case op >= block && op <= ifOp, op == 0x10, op >= 0x20 && op <= i64Const, op == 0xfc: // and call, variables, memory, a prefix
		return 1
	}
	return 0
}

// A packer sorts code into streams of like bytes, which compress a quarter better. ../src/worker/unpack.js is its reverse.
type packer struct{ ops, constants, labels, tables []byte }

func put(stream *[]byte, n int) { *stream = binary.AppendUvarint(*stream, uint64(uint32(n))) }

// move copies so many numbers as they are.
func move(stream *[]byte, from *cursor, numbers int) {
	start := *from
	for range numbers {
		for from.take(1)[0] >= 0x80 {
		}
	}
	*stream = append(*stream, start[:len(start)-len(*from)]...)
}

func (p *packer) function(index int, body cursor) {
	put(&p.tables, len(body))
	move(&p.ops, &body, 1+2*new(body).number()) // its locals
	for depth, address := 0, 0; len(body) > 0; {
		op := body.take(1)[0]
		if op == i64Const && isReturnAddress(body, index) {
			op = returnAddress
		}
		switch p.ops = append(p.ops, op); op {
		case returnAddress:
			next := body.number() & 0xffff
			put(&p.ops, next-address)
			address = next
		case br, brIf:
			put(&p.labels, depth-body.number())
		case brTable:
			count, last := body.number(), 0
			put(&p.tables, count)
			for range count + 1 {
				label := body.number()
				put(&p.tables, label-last)
				last = label
			}
		case i32Const:
			move(&p.constants, &body, 1)
		case f32Const, f64Const:
			p.ops = append(p.ops, body.take(4<<(op-f32Const))...)
		case end:
			depth--
		case block, loop, ifOp:
			depth++
			fallthrough
		default:
			move(&p.ops, &body, operands(op))
		}
	}
}

func isReturnAddress(operand []byte, function int) bool {
	value, n := binary.Uvarint(operand)
	return value>>16 == uint64(firstFunction+function) && operand[n-1]&0x40 == 0 // the sign
}

// Pack returns a module that has nothing but one custom section, from which unpack.js makes this one again.
func Pack(wasm []byte) (_ []byte, err error) {
	defer blame(&err)
	var p packer
	before, functions, after := wasm, 0, []byte{}
	if isKnown(wasm) {
		_, code, rest := section(wasm, codeSection)
		functions, after = code.number(), rest
		before = wasm[:len(wasm)-len(after)-len(code)]
		for i := range functions {
			p.function(i, code.take(code.number()))
		}
	}
	all := []byte{0} // its name is empty
	put(&all, len(wasm))
	put(&all, functions)
	for _, stream := range [][]byte{before, after, p.ops, p.constants, p.labels, p.tables} {
		all = append(all, sized(stream)...)
	}
	return slices.Concat(wasm[:preamble], []byte{customSection}, sized(all)), nil
}

// isKnown goes by the section that names the producers, which follows the data.
func isKnown(wasm []byte) bool {
	_, _, after := section(wasm, dataSection)
	return bytes.Contains(after, []byte(knownRelease))
}
