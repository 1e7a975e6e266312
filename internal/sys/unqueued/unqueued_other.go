//go:build !linux && !darwin

package unqueued

// mark has no option to set. The sender's own rate control keeps the backlog short.
func mark(uintptr, int) bool { return false }

func writable(uintptr) bool { return true }
