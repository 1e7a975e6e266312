package strip

import (
	"bytes"
	"encoding/binary"
)

// knownRelease has the layouts below. For a later one, compare them with runtime/symtab.go, runtime2.go and symtabinl.go, and internal/abi/symtab.go.
const knownRelease = "go1.26"

var le = binary.LittleEndian

type slice struct{ At, Len, _ uint64 }

// moduledata is the start of the runtime's own.
type moduledata struct {
	PCHeader                                            uint64
	Funcnametab, Cutab, Filetab, Pctab, Pclntable, Ftab slice
	_                                                   [21]uint64
	Gofunc, Epclntab                                    uint64
}

// function is the runtime's _func. Its offsets of pcdata follow it, and then those of funcdata.
type function struct {
	Entry, Name, Args, Deferreturn, Pcsp, Pcfile, Pcln, Npcdata, CuOffset, StartLine uint32
	FuncID, Flag, _, Nfuncdata                                                       uint8
}

// These tables serve only to print a stack, or to preempt, which WebAssembly cannot. The collector's and those of panics are kept.
const (
	pcdataUnsafePoint, pcdataInlTreeIndex, pcdataArgLiveIndex = 0, 2, 3
	funcdataInlTree, funcdataArgInfo, funcdataArgLiveInfo     = 3, 5, 6

	noFuncdata      = ^uint32(0)
	inlinedCallSize = 16
)

// findModuledata looks for the pointers to the tables' header and to the first of them.
func findModuledata(memory []byte) (m moduledata) {
	const funcnameOffset = 32
	header := uint64(bytes.Index(memory, []byte{0xf1, 0xff, 0xff, 0xff, 0, 0, 1, 8}))
	pointers := le.AppendUint64(le.AppendUint64(nil, header), header+le.Uint64(memory[header+funcnameOffset:]))
	binary.Decode(memory[bytes.Index(memory, pointers):], le, &m)
	if m.Gofunc < m.Pclntable.At+m.Pclntable.Len || m.Gofunc > m.Epclntab {
		panic("its funcdata is not among its tables")
	}
	return m
}

// pcTable returns the table that b begins with, and its greatest value.
func pcTable(b []byte) (table []byte, most int) {
	rest, value, most := cursor(b), -1, -1
	for first := true; ; first = false {
		change := rest.number()
		if change == 0 && !first {
			return b[:len(b)-len(rest)], most
		}
		value += change>>1 ^ -(change & 1)
		most = max(most, value)
		rest.number()
	}
}

// A pool rewrites a table with only the entries that are asked for.
type pool struct {
	old, new []byte
	used     int
	moved    map[uint32]uint32
}

// newPool leaves the first byte alone, since an offset of 0 stands for none.
func newPool(table []byte) *pool {
	defer clear(table[1:])
	return &pool{old: bytes.Clone(table), new: table, used: 1, moved: map[uint32]uint32{}}
}

func (p *pool) keep(at uint32, size int) uint32 {
	if at != 0 && p.moved[at] == 0 {
		p.moved[at] = uint32(p.used)
		p.used += copy(p.new[p.used:], p.old[at:][:size])
	}
	return p.moved[at]
}

// dropLines zeroes what says which file, line and inlined call an instruction is from. No table moves, so no pointer has to.
func dropLines(memory []byte) {
	m := findModuledata(memory)
	table := func(s slice, size uint64) []byte { return memory[s.At:][:s.Len*size] }
	clear(table(m.Cutab, 4))
	clear(table(m.Filetab, 1))
	names, pcs := newPool(table(m.Funcnametab, 1)), newPool(table(m.Pctab, 1))
	keepPCs := func(at uint32) uint32 {
		entry, _ := pcTable(pcs.old[at:])
		return pcs.keep(at, len(entry))
	}
	for index := table(m.Ftab, 8); len(index) > 8; index = index[8:] { // the last only ends the one before
		var f function
		record := table(m.Pclntable, 1)[le.Uint32(index[4:]):]
		size, _ := binary.Decode(record, le, &f)
		pcdata, funcdata := record[size:], record[size+4*int(f.Npcdata):]
		f.Name, f.Pcsp = names.keep(f.Name, bytes.IndexByte(names.old[f.Name:], 0)+1), keepPCs(f.Pcsp)
		f.Pcfile, f.Pcln, f.CuOffset, f.StartLine = 0, 0, 0, 0
		binary.Encode(record, le, f)

		inlined := 0
		for i := range f.Npcdata {
			at := le.Uint32(pcdata[4*i:])
			if _, most := pcTable(pcs.old[at:]); i == pcdataInlTreeIndex && at != 0 {
				inlined = most + 1
			}
			switch i {
			case pcdataUnsafePoint, pcdataInlTreeIndex, pcdataArgLiveIndex:
				at = 0
			}
			le.PutUint32(pcdata[4*i:], keepPCs(at))
		}
		for i := range int(f.Nfuncdata) {
			if at := le.Uint32(funcdata[4*i:]); i == funcdataInlTree && at != noFuncdata {
				clear(memory[m.Gofunc+uint64(at):][:inlined*inlinedCallSize])
			}
			switch i {
			case funcdataInlTree, funcdataArgInfo, funcdataArgLiveInfo:
				le.PutUint32(funcdata[4*i:], noFuncdata)
			}
		}
	}
}
