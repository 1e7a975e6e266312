package steady

import "golang.org/x/sys/unix"

// sleepless is the clock behind mach_continuous_time, which counts suspend.
const sleepless = unix.CLOCK_MONOTONIC_RAW
