package prefetch

func lines(at, n uintptr)

func own(at, n uintptr)
