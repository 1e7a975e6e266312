package hugepage

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const pageSize = 2 << 20

func advise(p unsafe.Pointer, size uintptr) {
	skip := -uintptr(p) % pageSize
	if size < skip+pageSize {
		return
	}
	whole := unsafe.Slice((*byte)(unsafe.Add(p, skip)), (size-skip)/pageSize*pageSize)
	_ = unix.Madvise(whole, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(whole, unix.MADV_COLLAPSE) // for what the heap has used before
}
