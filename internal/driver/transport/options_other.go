//go:build !linux && !darwin && !windows

package transport

import "errors"

func bindToDevice(uintptr, bool, Interface) {}

func limitSegments(uintptr) {}

func forbidFragments(uintptr, bool, bool) error { return errors.ErrUnsupported }
