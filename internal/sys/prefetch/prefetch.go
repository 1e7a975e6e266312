// Package prefetch asks the processor for memory before it is needed, so that misses in its caches overlap.
package prefetch

import "unsafe"

const lineSize = 64

// A span is the address of a cache line, plus how many lines to fetch from there, plus toWrite if they are to be written.
type span uintptr

const (
	toWrite   = lineSize / 2
	mostLines = toWrite - 1
)

func spanOf(p unsafe.Pointer, size uintptr) span {
	at := uintptr(p)
	return span(at - at%lineSize + min(max((at%lineSize+size+lineSize-1)/lineSize, 1), mostLines))
}

// A List is some places in memory, each of up to about 2,000 bytes. They are never read, so they may have been freed since,
// and a list keeps nothing alive. What it has no room for is left out. The zero value is empty.
type List struct {
	n     uintptr
	spans [23]span
}

// Read notes a value that will be read.
func Read[T any](l *List, p *T) { l.Read(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Write notes one that will be written. It is then taken from other cores' caches.
func Write[T any](l *List, p *T) { l.Write(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Read notes so many bytes that will be read.
func (l *List) Read(p unsafe.Pointer, size uintptr) { l.add(spanOf(p, size)) }

// Write notes so many bytes that will be written.
func (l *List) Write(p unsafe.Pointer, size uintptr) { l.add(spanOf(p, size) + toWrite) }

func (l *List) add(s span) {
	if int(l.n) < len(l.spans) {
		l.spans[l.n] = s
		l.n++
	}
}

// Fetch asks for all of the list, and does not wait.
func (l *List) Fetch() {
	if l.n > 0 {
		fetch(&l.spans[0], l.n)
	}
}

// Value asks for one value, to read it.
func Value[T any](p *T) { one(spanOf(unsafe.Pointer(p), unsafe.Sizeof(*p))) }

// Own asks for one value, to write it.
func Own[T any](p *T) { one(spanOf(unsafe.Pointer(p), unsafe.Sizeof(*p)) + toWrite) }

// Bytes asks for a slice, to read it.
func Bytes(b []byte) { one(spanOf(unsafe.Pointer(unsafe.SliceData(b)), uintptr(len(b)))) }

// Room asks for a slice, to write it.
func Room(b []byte) { one(spanOf(unsafe.Pointer(unsafe.SliceData(b)), uintptr(len(b))) + toWrite) }

func one(s span) { fetch(&s, 1) }
