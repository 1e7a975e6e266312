package steady

import "time"

// An Alarm wakes one goroutine. Any goroutine may set it.
type Alarm interface {
	// Set replaces the last setting.
	Set(after time.Duration)
	// Wait blocks until the alarm rings. It reports false once it is closed.
	Wait() bool
	Close()
}

// runtimeAlarm is precise where the runtime sleeps on kqueue or on Windows' timers.
type runtimeAlarm struct {
	timer  *time.Timer
	closed chan struct{}
}

func newRuntimeAlarm() Alarm {
	a := runtimeAlarm{time.NewTimer(time.Hour), make(chan struct{})}
	a.timer.Stop()
	return a
}

func (a runtimeAlarm) Set(after time.Duration) { a.timer.Reset(after) }
func (a runtimeAlarm) Close()                  { close(a.closed) }

func (a runtimeAlarm) Wait() bool {
	select {
	case <-a.timer.C:
		return true
	case <-a.closed:
		return false
	}
}
