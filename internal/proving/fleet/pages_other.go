//go:build !linux

package fleet

// UseHugePages does nothing here.
func UseHugePages(int) {}

// HoldHugePages does nothing either.
func HoldHugePages(int) {}
