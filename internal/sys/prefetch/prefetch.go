// Package prefetch asks the processor for memory before it is needed, so that misses in its caches overlap.
package prefetch

import (
	"os"
	"unsafe"
)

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
		l.spans[l.n] = at - at%lineSize + min((at%lineSize+size+lineSize-1)/lineSize, written-1)
		l.n++
	}
}

// Written says that the place last added will be, so that it is taken from any other core that has it.
func (l *List) Written() {
	if on {
		l.spans[l.n-1] |= written
	}
}

var on = os.Getenv("X_W") != ""

const written = lineSize / 2

// Fetch asks for all of the list, and does not wait.
func (l *List) Fetch() {
	for _, span := range l.spans[:l.n] {
		if span&written != 0 {
			own(span-span%lineSize, span%written)
		} else {
			lines(span-span%lineSize, span%written)
		}
	}
}

// Value asks for one value that begins a cache line.
func Value[T any](p *T) { lines(uintptr(unsafe.Pointer(p)), (unsafe.Sizeof(*p)+lineSize-1)/lineSize) }
