package fleet

import (
	"cmp"
)

// Where relays may be squeezed, a machine's load is not its count of calls. Each stream that it carries costs
// what its sender would send, under the ceiling that this sender has heard of. The relay's own books have no say in that.
const (
	// A stream is streamPackets a second at streamKbps, and floorPackets at floorKbps.
	streamKbps, streamPackets = 1925, 300
	floorKbps, floorPackets   = 300, 120
	// callStreams is how many the mean call has.
	callStreams = 3.48
)

// A Squeeze is how far the relays that were running gave way, after 0 s.
type Squeeze struct {
	// Busiest is the most of any machine's time that media asked for. Over 1, it lost packets.
	Busiest float64
	// LowestKbps is the lowest ceiling that a sender had, or 0. MostUnder is the greatest share of streams that had one at once.
	LowestKbps int
	MostUnder  float64
}

// weighMedia sets what each relay's media takes of its machine.
func (w *world) weighMedia() {
	if !w.squeezes {
		return
	}
	packets, scored := map[string]float64{}, w.sea.now >= start
	var all, under float64
	weigh := func(relay string, kbps int) {
		if all++; kbps != 0 && scored {
			under, w.squeeze.LowestKbps = under+1, min(cmp.Or(w.squeeze.LowestKbps, kbps), kbps)
		}
		sharpness := float64(min(cmp.Or(kbps, streamKbps), streamKbps)-floorKbps) / (streamKbps - floorKbps)
		packets[relay] += floorPackets + sharpness*(streamPackets-floorPackets)
	}
	for _, c := range w.calls {
		if c != nil {
			c.EachStream(weigh)
		}
	}
	w.squeeze.MostUnder = max(w.squeeze.MostUnder, under/max(all, 1))
	for _, n := range w.relays {
		n.media = busyWhenFull * packets[n.spec.ID] / (callStreams * streamPackets * float64(max(n.spec.Capacity, 1)))
		if scored && n.hears() {
			w.squeeze.Busiest, n.swamped = max(w.squeeze.Busiest, n.media), n.swamped || n.media > 1
		}
	}
}

// busy is the share of the machine's time that media asks for.
func (n *relayNode) busy() float64 {
	if n.world.squeezes {
		return n.media
	}
	return busyWhenFull * float64(n.relay.Load().Calls) / float64(max(n.spec.Capacity, 1))
}

// overloaded draws whether a packet is lost because media asks for more than the machine has.
func (n *relayNode) overloaded() bool { return n.media > 1 && n.random.Float64() > 1/n.media }
