// Package forecast is the seam between the sender and whatever estimates its legs. It has what goes in, what comes out, and no rules.
// A leg is one bottleneck: a party's uplink as far as a relay, its downlink from there, or all of a direct path.
//
// An Estimator runs wherever the news of a leg comes first, and sums its Samples up in a Model. The sender keeps a Queue
// for each leg, which takes that Model and the packets in flight, and makes a Forecast. Package leg implements both.
package forecast

type (
	// Seconds is a time or a duration. This package is all arithmetic, so it is a float.
	Seconds = float64
	// Rate is in bytes a second, of whole IP packets.
	Rate = float64
)

// Horizon is the time that an Allowance covers: one frame.
const Horizon = 1.0 / 30

// A Future is one way that a leg may go.
type Future struct {
	Weight float64
	Rate   Rate
	// Wait is how long from now until the packets in flight have left.
	Wait Seconds
}

// The futures of a leg. Together they stand for the whole spread of outcomes.
const (
	High = iota
	Expected
	Low
	// Out is the future in which the leg has stopped since it was last heard of.
	Out
	Futures
)

// A Forecast is what a leg is expected to do next.
type Forecast struct {
	Model
	Futures [Futures]Future
	// Age is that of the news that it rests on, and Promptest the least that that has lately been.
	Age, Promptest Seconds
	// Allowance is the most bytes that a policer would pass in the next Horizon.
	Allowance float64
	// Unaided says that loss is severe, and that news always comes too late for a resend.
	Unaided bool
	// Wary says that a failover is so recent that a second freeze would run on from the first.
	// Flows says that no queue stands in the leg, by its news alone.
	Wary, Flows bool
	// FellAt is when the leg was taken to have fallen, while its news is too late to say. Otherwise it is 0.
	FellAt Seconds
}

// A Maker is one design of estimator.
type Maker interface {
	// NewEstimator starts from what is believed of the same link by other means, or from a Guess.
	NewEstimator(Model) Estimator
	// NewQueue starts from a Guess.
	NewQueue(Place) Queue
}
