package steady

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sleepless is the kernel's clock that counts suspend.
const sleepless = unix.CLOCK_BOOTTIME

// uptime makes a raw call, as the alarm does. None of them can block, and any other kind wakes the runtime's monitor thread. See journal/party-cpu.md.
func uptime() time.Duration {
	var ts unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, sleepless, uintptr(unsafe.Pointer(&ts)), 0); errno != 0 {
		panic("steady: " + errno.Error()) // every kernel that Go supports has this clock
	}
	return time.Duration(ts.Nano())
}
