//go:build !amd64

package prefetch

// fetch does nothing here, where no gain has been measured.
func fetch(*span, uintptr) {}
