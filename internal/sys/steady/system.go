package steady

import "time"

// A statement is what the operating system says of its wall clock.
type statement struct {
	// within is the most that it is off, and slept how long the machine has been suspended since it booted.
	within, slept time.Duration
}

// A System follows what the operating system says of its wall clock. The zero value is ready to use.
type System struct {
	last statement
	// setAt is how long the machine had slept when its clock was last seen to be corrected.
	setAt time.Duration
}

// Within returns the most by which the wall clock is off, if the system states that.
func (s *System) Within() (time.Duration, bool) {
	now, ok := stated()
	return now.within, ok && s.believe(now)
}

// believe refuses a statement from before a sleep, since the stated error does not grow during one.
// It only ever falls when the clock is corrected.
func (s *System) believe(now statement) bool {
	const jitter = 10 * time.Millisecond // slept is the difference of two readings
	if now.within < s.last.within && (now.slept-s.last.slept).Abs() < jitter {
		s.setAt = now.slept
	}
	s.last = now
	return (now.slept - s.setAt).Abs() < jitter
}
