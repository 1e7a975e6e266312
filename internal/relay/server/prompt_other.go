//go:build !linux

package server

// acknowledge has no option to set.
func acknowledge(uintptr) {}
