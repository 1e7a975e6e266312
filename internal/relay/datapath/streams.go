package datapath

import (
	"time"

	"github.com/harborline/harborline/internal/relay"
)

// A StreamIntake hands the relay the packets that one goroutine reads from TLS and WebSockets, and sheds them by the same rules as datagrams.
type StreamIntake struct {
	intake
	overload overload
	// taken is yet to be counted.
	taken int
}

// NewStreamIntake returns one for a plane.
func NewStreamIntake(p *Plane) *StreamIntake {
	in := &StreamIntake{intake: intake{Hand: Hand{Plane: p}}}
	in.out = in.Send
	return in
}

// Begin takes the time just before a batch is read, how long its work has waited, and whether more waits behind it. It returns the relay's time.
func (in *StreamIntake) Begin(took time.Time, waited time.Duration, full bool) (now time.Duration) {
	in.Took, in.now, in.pressure = took, in.Plane.Clock(took), in.Plane.judge(&in.overload, took, waited, full)
	return in.now
}

// Take reports whether the relay kept a packet.
func (in *StreamIntake) Take(from relay.Peer, packet []byte) (kept bool) {
	in.taken++
	return in.receive(from, packet)
}

// ShedsPictures reports that the goroutine is so far behind that it should not send those that are Late either.
func (in *StreamIntake) ShedsPictures() bool { return in.pressure >= shedPictures }

// End counts the batch.
func (in *StreamIntake) End(waited time.Duration) {
	if in.taken > 0 {
		in.Plane.Meter.Received(in.taken, time.Duration(in.taken)*waited)
		in.taken = 0
	}
}
