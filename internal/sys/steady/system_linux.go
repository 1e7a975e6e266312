//go:build !android

package steady

import (
	"time"

	"golang.org/x/sys/unix"
)

// stated reads what chronyd or ntpd has told the kernel.
func stated() (statement, bool) {
	var t unix.Timex
	var awake unix.Timespec
	state, err := unix.Adjtimex(&t)
	if err != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake) != nil {
		return statement{}, false
	}
	within, ok := statedError(state, &t)
	return statement{within, uptime() - time.Duration(awake.Nano())}, ok
}

func statedError(state int, t *unix.Timex) (time.Duration, bool) {
	unit := time.Microsecond
	if t.Status&unix.STA_NANO != 0 {
		unit = time.Nanosecond
	}
	// The kernel adds to its figure only once a second.
	within := time.Duration(t.Maxerror+500)*time.Microsecond + (time.Duration(t.Offset) * unit).Abs()
	// systemd-timesyncd and its like state both errors as zero, whatever they are. Around a leap second, clocks differ by design.
	return within, state == unix.TIME_OK && t.Status&unix.STA_UNSYNC == 0 && t.Esterror > 0 && t.Maxerror >= t.Esterror
}
