package steady

import (
	"time"

	"golang.org/x/sys/unix"
)

// uptime reads the clock behind mach_continuous_time, which counts suspend.
func uptime() time.Duration {
	var ts unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &ts); err != nil {
		panic("steady: " + err.Error()) // every kernel that Go supports has this clock
	}
	return time.Duration(ts.Nano())
}
