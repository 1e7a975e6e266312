package leg

// tick is the least error in timing one packet.
const tick = 0.0002

// A tuning has the constants in which the controllers differ.
type tuning struct {
	// tick is the error to allow for in timing one packet.
	tick Seconds
	// A gap is idle time, or other people's, if it is pauseFactor times what its bytes needed.
	pauseFactor float64
	// A wait of more than jitterGate times the jitter, and leastGate, was spent in the bottleneck.
	jitterGate float64
	// The usual rate is the mean of about usualMemory.
	usualMemory Seconds
	// highWeight is that of the high future.
	highWeight float64
	// A pause that is known to have lasted so long goes on for so many times as long, and an outage for at least outLeast.
	expectedHold, lowHold float64
	outLeast              Seconds
}

var ( // searched
	standard = tuning{tick: tick, pauseFactor: 1.6, jitterGate: 2, usualMemory: 4, highWeight: 0.15, expectedHold: 0.3, lowHold: 0.8, outLeast: 0.15}
	// jittery was searched with the jitter of real processes, and standard with none.
	jittery = tuning{tick: 0.00033, pauseFactor: 1.77, jitterGate: 1.53, usualMemory: 1.63, highWeight: 0.267, expectedHold: 0.216, lowHold: 0.69, outLeast: 0.065}
)
