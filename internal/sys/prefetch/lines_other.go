//go:build !amd64

package prefetch

// lines does nothing here, where no gain has been measured.
func lines(_, _ uintptr) {}

func own(_, _ uintptr) {}
