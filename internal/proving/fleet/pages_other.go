//go:build !linux

package fleet

// UseHugePages does nothing here.
func UseHugePages(int) {}
