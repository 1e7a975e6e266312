package datapath

import (
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// A Loss is why a packet was dropped outside the state machine.
type Loss int

// The losses.
const (
	Stale       Loss = iota // waited too long to be read, or was held too long after that
	Unsent                  // the kernel would not take it
	TLSBacklog              // its receiver's connection was behind, or gone
	Shed                    // Media, while its worker was overloaded
	Unforwarded             // unsent, and for a seated lane. A reply's address may be forged, so that is no fault of the relay's.
	CardBehind              // a network card had no room for a frame
	losses
)

var lossNames = [losses]string{"stale", "unsent", "tls_backlog", "shed", "unsent", "unsent"}

// ifRefused returns the loss that it is if the kernel will not take a packet of some type.
func ifRefused(t wire.Type) Loss {
	if t.Sealed() {
		return Unforwarded
	}
	return Unsent
}

// A Meter counts what passes through the process. It is safe for concurrent use.
type Meter struct {
	in, out, bytes      atomic.Uint64
	waited              atomic.Int64
	socketIn, socketOut atomic.Uint64
	dropped             [losses]atomic.Uint64
}

// Counts are a Meter's, since the start.
type Counts struct {
	In, Out, Bytes uint64
	// SocketIn and SocketOut are those of the packets that went by a worker's UDP socket.
	SocketIn, SocketOut uint64
	// Waited is by all the packets in, together.
	Waited time.Duration
	// Lost counts the drops that are the relay's own fault.
	Lost uint64
}

// Received counts packets in, and how long they waited together.
func (m *Meter) Received(packets int, waited time.Duration) {
	m.in.Add(uint64(packets))
	m.waited.Add(int64(waited))
}

// Sent counts packets out.
func (m *Meter) Sent(packets, bytes int) {
	m.out.Add(uint64(packets))
	m.bytes.Add(uint64(bytes))
}

// Drop counts packets that were lost.
func (m *Meter) Drop(why Loss, packets int) {
	if packets > 0 {
		m.dropped[why].Add(uint64(packets))
	}
}

// Counts reads the meter.
func (m *Meter) Counts() Counts {
	return Counts{
		In: m.in.Load(), Out: m.out.Load(), Bytes: m.bytes.Load(), Waited: time.Duration(m.waited.Load()),
		SocketIn: m.socketIn.Load(), SocketOut: m.socketOut.Load(),
		Lost: m.dropped[Stale].Load() + m.dropped[Shed].Load() + m.dropped[CardBehind].Load() + m.dropped[Unforwarded].Load(),
	}
}

// AddDrops adds its drops to counts, under their reasons.
func (m *Meter) AddDrops(counts map[string]uint64) {
	for why, name := range lossNames {
		counts[name] += m.dropped[why].Load()
	}
}
