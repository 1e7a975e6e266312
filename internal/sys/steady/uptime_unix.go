//go:build linux || darwin

package steady

import (
	"time"

	"golang.org/x/sys/unix"
)

func uptime() time.Duration {
	var ts unix.Timespec
	if err := unix.ClockGettime(sleepless, &ts); err != nil {
		panic("steady: " + err.Error()) // every kernel that Go supports has this clock
	}
	return time.Duration(ts.Nano())
}
