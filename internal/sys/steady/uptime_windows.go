package steady

import (
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
)

// The performance counter includes standby and hibernation.
var (
	kernel32  = windows.NewLazySystemDLL("kernel32.dll")
	counter   = kernel32.NewProc("QueryPerformanceCounter")
	frequency = sync.OnceValue(func() int64 { return query(kernel32.NewProc("QueryPerformanceFrequency")) })
)

func query(p *windows.LazyProc) (v int64) {
	p.Call(uintptr(unsafe.Pointer(&v))) // documented never to fail
	return v
}

func uptime() time.Duration {
	ticks, hz := query(counter), frequency()
	return time.Duration(ticks/hz)*time.Second + time.Duration(ticks%hz*int64(time.Second)/hz)
}
