package cpu

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Nap sleeps for under a millisecond or so. Go's scheduler is not told: it would hand our place to another thread, and then watch every 20 µs for a while.
func Nap(d time.Duration) {
	length := unix.NsecToTimespec(int64(d))
	unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&length)), 0, 0)
}
