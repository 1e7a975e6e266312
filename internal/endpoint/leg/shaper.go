package leg

import "math"

const ( // searched
	// Two measurements of a shaper agree to within sameRate. A burst under leastBurst is an error in timing.
	sameRate   = 0.08
	leastBurst = 500.0
	// A burst that is not seen again fades over burstMemory.
	burstMemory = 2.0
)

// A shaper, such as Linux's tbf, saves up idle time, and then lets a burst through at once. The speed of those bytes
// says nothing of its rate. The burst shows as a train whose tail leaves at a steady rate, and yet ends too soon for that.
type shaper struct {
	burst float64
	rate  Rate
}

// see takes a train of so many bytes that took so long, and the rate at which its tail left.
func (s *shaper) see(bytes float64, took Seconds, rate Rate) {
	if early := bytes - (1+sameRate)*rate*took; early > leastBurst && math.Abs(math.Log(rate/s.rate)) < sameRate {
		s.burst = max(s.burst, bytes-rate*took)
	}
	s.rate = rate
}

// age lets the burst fade. Trains that fit in it say nothing, so a burst that was imagined would otherwise hide the leg's rate for good.
func (s *shaper) age(passed Seconds) { s.burst *= 1 - fade(passed, burstMemory) }
