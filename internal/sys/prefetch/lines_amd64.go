package prefetch

func lines(at, n uintptr)
