//go:build !linux && !darwin && !windows

package transport

func bindToDevice(uintptr, bool, Interface) {}

func limitSegments(uintptr) {}
