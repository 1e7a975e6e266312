// Package prefetch asks the processor for memory before it is needed, so that misses in its caches overlap.
package prefetch

import "unsafe"

const lineSize = 64

// A List is some places in memory. They are never read, so they may have been freed since, and a list keeps nothing alive. The zero value is empty.
type List struct {
	n uintptr
	// Each span is the address of a cache line, plus how many lines to fetch from there.
	spans [30]uintptr
}

// Add notes where a value lies, if the list has room.
func Add[T any](l *List, p *T) { l.AddBytes(uintptr(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

// AddBytes is Add for so many bytes, up to about 4,000, from an address.
func (l *List) AddBytes(at, size uintptr) {
	if int(l.n) < len(l.spans) {
		l.spans[l.n] = at - at%lineSize + min((at%lineSize+size+lineSize-1)/lineSize, lineSize-1)
		l.n++
	}
}

// Fetch asks for all of the list, and does not wait.
func (l *List) Fetch() {
	for _, span := range l.spans[:l.n] {
		lines(span-span%lineSize, span%lineSize)
	}
}

// Value asks for one value that begins a cache line.
func Value[T any](p *T) { lines(uintptr(unsafe.Pointer(p)), (unsafe.Sizeof(*p)+lineSize-1)/lineSize) }

// Bytes asks for a slice.
func Bytes(b []byte) {
	if at := uintptr(unsafe.Pointer(unsafe.SliceData(b))); len(b) > 0 {
		lines(at, (at%lineSize+uintptr(len(b))+lineSize-1)/lineSize)
	}
}
