package admission

import (
	"os"
	"runtime"
	"sync"
	"syscall"
)

// While Go has goroutines to run, it looks at the network only every 10 ms, and at 128 sockets each time. So a process that is kept
// busy lets another coordinator's message wait behind thousands of parties' sockets, however short its own queue is.

// A lap is one trip through both queues: a byte is written to a pipe, and waited for as any socket is.
type lap struct {
	in, out *os.File

	mu sync.Mutex
	// done is closed at the end of the one that is under way, and nil if none is.
	done chan struct{}
}

var laps = sync.OnceValue(func() *lap {
	l := new(lap)
	l.out, l.in, _ = os.Pipe() // with no files to spare, run only yields
	return l
})

// Lap returns once all that was ready to run, or to be read from the network, has had its turn.
func Lap() { laps().wait() }

// wait returns at the end of a lap, which it shares with whoever else waits.
func (l *lap) wait() {
	l.mu.Lock()
	done := l.done
	if done != nil {
		l.mu.Unlock()
		<-done
		return
	}
	l.done = make(chan struct{})
	l.mu.Unlock()
	l.run()
	l.mu.Lock()
	defer l.mu.Unlock()
	close(l.done)
	l.done = nil
}

func (l *lap) run() {
	raw, err := l.out.SyscallConn()
	if err != nil {
		runtime.Gosched()
		return
	}
	b, written := []byte{0}, false
	raw.Read(func(fd uintptr) bool {
		if written {
			syscall.Read(int(fd), b)
			return true
		}
		_, err := l.in.Write(b)
		written = true
		return err != nil
	})
}
