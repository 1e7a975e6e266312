package forecast

// An Estimator learns one leg from its packets, in the order in which they entered it. It is not safe for concurrent use.
type Estimator interface {
	// Observe takes the next packet, and Overtaken takes back the loss of one that was only overtaken.
	Observe(Sample)
	Overtaken()
	// Model sums up what has been learned.
	Model() Model
	// Base is the far clock less the near one, for a packet that does not wait. It is known once a packet has been Timed.
	Base() (_ Seconds, known bool)
	// Successor returns an estimator for the same link by way of another relay. Only the leg's length is new.
	Successor() Estimator
	// Hints are its owner's to set.
	Hints() *Hints
}

// Hints are what is known of a leg besides its packets.
type Hints struct {
	// Reliable marks a leg over TCP. A packet that seems lost there is being resent, and only shows how deep the queue is.
	Reliable bool
	// Sparse, which must be set before the first packet, says that only a few will be timed.
	Sparse bool
	// Senders is how many parties send by the leg, if several do.
	Senders int
	// Relief, unless it is 0, says that the trouble which is known of the leg was another route's, and that it has at least this rate. It must be set before the first packet.
	Relief Rate
}

// A Fate is what became of a packet on one leg.
type Fate uint8

const (
	// Timed packets arrived at a known time, and Untimed ones at some time before the next that is Timed.
	Timed Fate = iota
	Untimed
	Lost
	// Unknown packets took their turn in the bottleneck, and may or may not have arrived.
	Unknown
)

// A Sample is one packet. Its two times are by the clocks at the two ends of the leg, which need not agree.
type Sample struct {
	Entered, Arrived Seconds
	Bytes            float64
	Fate             Fate
	// Queued is how long it is known by other means to have waited. It matters only while the leg's length is new.
	Queued Seconds
	// Unsure is how much more than Bytes it may have been, if it was lost and that is only a guess.
	Unsure float64
	// Picked says that it is spoken of only because it arrived, and so says nothing of the loss.
	Picked bool
}

// A Model is what an Estimator believes. It is small enough to go in every report.
type Model struct {
	// Last is the last measurement, and Rate what is expected to follow it. Level is the mean of the last half second, and Usual that of several.
	Last, Rate, Level, Usual Rate
	// Spread is the mean error of Rate, in natural logs.
	Spread float64
	// Stalls is how many times a second the leg stops for longer than a frame can wait.
	Stalls float64
	// Loss is the share of packets lost whatever the load, and Run the mean length of a run of them.
	Loss, Run float64
	// Ambient is the delay, over the least seen, that is not of our making. Jitter is how much it varies.
	Ambient, Jitter Seconds
	// Depth is the bytes that can wait in the bottleneck without overflowing it.
	Depth float64
	// Limit is the most that a policer or other traffic leaves room for, and Policer the rate of that. Each is 0 if there is none.
	// A Policer far wider than any call says that one which was suspected has been ruled out.
	Limit, Policer Rate
}

// Deepest is the Depth of a leg that has never overflowed, and UsualStalls is how often one is expected to stall before it has.
const Deepest, UsualStalls = 30_000, 0.02

// Guess is the Model of a leg that nothing has crossed: room for the floor and a key frame.
func Guess() Model {
	const rate = 800_000 / 8
	return Model{Last: rate, Rate: rate, Level: rate, Usual: rate, Spread: 0.1, Stalls: UsualStalls, Run: 1, Depth: Deepest}
}

// Within returns the model of a leg that carries no more than the given rate.
func (m Model) Within(most Rate) Model {
	m.Last, m.Rate, m.Level, m.Usual = min(m.Last, most), min(m.Rate, most), min(m.Level, most), min(m.Usual, most)
	return m
}

// AtLeast returns the model of a leg that carries no less than the given rate.
func (m Model) AtLeast(least Rate) Model {
	m.Last, m.Rate, m.Level, m.Usual = max(m.Last, least), max(m.Rate, least), max(m.Level, least), max(m.Usual, least)
	return m
}
