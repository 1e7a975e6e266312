package steady

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernelAlarm is a timerfd. On Linux the runtime's own timers sleep in epoll,
// which counts whole milliseconds.
type kernelAlarm struct {
	file *os.File
	raw  syscall.RawConn
}

// NewAlarm returns an alarm that is not set.
func NewAlarm() Alarm {
	fd, err := unix.TimerfdCreate(sleepless, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return newRuntimeAlarm()
	}
	file := os.NewFile(uintptr(fd), "alarm")
	raw, _ := file.SyscallConn() // fails only for a nil file
	return kernelAlarm{file, raw}
}

func (a kernelAlarm) Set(after time.Duration) {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(after, 1)))} // zero would disarm it
	a.raw.Control(func(fd uintptr) { unix.TimerfdSettime(int(fd), 0, &spec, nil) })
}

func (a kernelAlarm) Wait() bool {
	return a.raw.Read(func(fd uintptr) bool {
		var rings uint64
		_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&rings)), unsafe.Sizeof(rings))
		return errno != unix.EAGAIN
	}) == nil
}

func (a kernelAlarm) Close() { a.file.Close() }
