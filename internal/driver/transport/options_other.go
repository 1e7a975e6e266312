//go:build !linux && !darwin

package transport

// bindToDevice has nothing to do on Windows, where a socket's address picks its interface.
func bindToDevice(uintptr, Interface) {}

// limitUnsent has no option to set. The sender's own rate control keeps the backlog short.
func limitUnsent(uintptr) {}

// limitSegments has none either: Windows lets the size be read, but not set.
func limitSegments(uintptr) {}
