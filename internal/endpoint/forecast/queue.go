package forecast

// A Queue is the sender's picture of one leg: the last news of it, and the packets sent since.
// Its times are by the sender's clock, net of the leg's length. It is not safe for concurrent use.
type Queue interface {
	Recorder
	Forecaster
	// Reroute takes a change in where the leg's packets go. It reports whether a Reprieve undid a move.
	Reroute(Move) (undone bool)
	// Borrow takes what another Queue of the same Maker has shown of a link that both cross, as of the given time.
	Borrow(at Seconds, from Queue, why Loan)
}

// A Recorder is told what was sent, and what became of it.
type Recorder interface {
	// Charge adds a packet to those in flight.
	Charge(*Packet)
	// Learn takes the newest model.
	Learn(Model)
	// Left takes the news that the first n packets in flight are gone, the last of them at the given time.
	Left(n int, at Seconds)
	// Quiet takes the news that nothing more had left for a relay, or from it, by the given time.
	Quiet(until Seconds, relay string)
}

// A Forecaster says what a leg is doing, and will do.
type Forecaster interface {
	// State always returns the same pointer.
	State() *State
	// Forecast says what to expect from now on, given how the way back is doing.
	Forecast(now Seconds, back Doubt, f *Forecast)
	// Met is the queue that the last news showed. Unlike a forecast, it does not grow with a rate that is too low.
	Met() Seconds
	// Shows reports whether the leg has a Sign.
	Shows(Sign) bool
	// Trial returns the bytes of padding to send at once, to show whether the leg has widened, or 0.
	Trial(now Seconds) (bytes float64)
	// Ready is when there will be room for another packet.
	Ready() Seconds
}

// A Place is where a leg lies in its paths.
type Place uint8

// A packet enters a Downlink when it has left an Uplink.
const (
	Uplink Place = iota
	Downlink
	Direct
)

// State is what a Queue shares with its owner.
type State struct {
	// Model is the Queue's. The owner may correct it between two pieces of news.
	Model
	// Flight lists the packets that there is no news of, in order.
	Flight []*Packet
	// AsOf is how far the news reaches, and Heard when the newest packet that there is news of was sent. A move to another relay is no news.
	AsOf, Heard Seconds
	// The last move was at FledAt, to FledTo.
	FledAt Seconds
	FledTo string

	// The owner sets the rest before each Forecast. OverTCP marks a leg whose losses TCP makes up for.
	OverTCP bool
	// Idle marks one that only probes cross. They may wait behind media that it knows nothing of.
	// Unused says that no media has lately been planned across its link, by any path.
	Idle, Unused bool
}

// Fled reports that p went by a relay which has since been left. Late news of it shows that relay's trouble, and not the leg's.
func (s *State) Fled(p *Packet) bool { return p.Sent < s.FledAt && p.Relay != s.FledTo }

// A Sign is something that the news says of a leg.
type Sign uint8

const (
	// Late says that news always comes too late for a resend.
	Late Sign = iota
	// Rationed says that the leg is held to a thin rate, by news that is too late to try for more.
	Rationed
	// Choked says that it has no room for the floor, or that at the last Forecast its news was far later than usual.
	Choked
	// Restless says that it wavers as a radio does.
	Restless
	// Stopped says that it is known to have passed nothing for a few frames, though a packet was due.
	Stopped
)

// A Move takes a leg's media From one relay To another.
type Move struct {
	Why      Cause
	At       Seconds
	From, To string
	// Rate is the least that a leg which is Relieved has.
	Rate Rate
}

// A Cause is that of a Move.
type Cause uint8

const (
	// Died and Drained say that the leg is well, and that only what was sent to the new relay will be heard of.
	Died Cause = iota
	Drained
	// Switched is a new way to the same relay.
	Switched
	// Reprieve says that the relay To is alive, though it may have been given up for dead.
	Reprieve
	// Relieved is as Drained, and says that the leg's trouble was that of the route to the relay that is left.
	Relieved
)

// A Loan is why one leg may learn from another.
type Loan uint8

const (
	// Stale says that the borrower is idle, and that the lender's news is far fresher.
	Stale Loan = iota
	// Overlaps says only that both cross one link. It comes before each Forecast.
	Overlaps
	// FromRelay and FromDirect say that the borrower takes over the media of the lender, which is a relayed path's leg or a direct path.
	FromRelay
	FromDirect
	// Beside says that the borrower is idle beside the lender, a direct path that is in use and whose news is late.
	// Misled says that the borrower's probes have taken a long way round for a thin leg.
	Beside
	Misled
)

// A Packet is one that the sender has put on its legs.
type Packet struct {
	Counter uint32
	Sent    Seconds
	Bytes   float64
	// Left is when it left the first leg of its path, or is expected to, net of that leg's length.
	Left Seconds
	// Dropped says that it is known not to have.
	Dropped bool
	// Unreported marks one that takes its turn, but that no news will speak of.
	Unreported bool
	// Relay is the one that it was sent to. No other's news speaks of it.
	Relay string
}

// ForgetAfter is how long a packet stays in flight with no word of it. It must outlast a full queue
// each way: news of a forgotten packet is thrown away, and the sender would go on filling them for good.
const ForgetAfter = 30.0

// Doubt is how sure it is, from 0 to 1, that the way back is in Trouble, and that the trouble is a Fall in its rate.
type Doubt struct {
	Trouble, Fall float64
	// To is the rate that it has fallen to, and At when that began to show.
	To Rate
	At Seconds
	// Lag is how much later than usual all that comes by it is.
	Lag Seconds
	// OverTCP says that it is a leg over TCP that has fallen.
	OverTCP bool
	// Again says that it has fallen lately before, as a radio does. That says little of the way out.
	Again bool
	// Tally sums up the peer's video so far.
	Tally Tally
}

// A Tally sums up a peer's video: how many Pieces it sent us and how many were Lost, and how many Bytes of its trains kept the way back Busy for how long.
type Tally struct{ Pieces, Lost, Bytes, Busy float64 }
