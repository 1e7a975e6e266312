// Package hugepage asks for large pages. State that is spread over small ones misses the processor's table of pages at nearly every touch,
// which is dearest on a virtual machine.
package hugepage

import "unsafe"

// Make is make, in large pages as far as the slice covers whole ones and the system has them.
func Make[T any](n int) []T {
	all := make([]T, n)
	if n > 0 {
		advise(unsafe.Pointer(&all[0]), uintptr(n)*unsafe.Sizeof(all[0]))
	}
	return all
}
