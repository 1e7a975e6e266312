//go:build !linux && !darwin

package transport

// bindToDevice has nothing to do on Windows, where a socket's address picks its interface.
func bindToDevice(uintptr, Interface) {}

// limitSegments has no option to set: Windows lets the size be read, but not set.
func limitSegments(uintptr) {}
