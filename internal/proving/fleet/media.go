package fleet

import (
	"cmp"

	"github.com/harborline/harborline/internal/proving/crowd"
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
	calls, scored := map[string]float64{}, w.sea.now >= start
	var all, under float64
	weigh := func(relay string, kbps int) {
		if all++; kbps != 0 && scored {
			under, w.squeeze.LowestKbps = under+1, min(cmp.Or(w.squeeze.LowestKbps, kbps), kbps)
		}
		calls[relay] += crowd.StreamWeight(kbps)
	}
	for _, c := range w.calls {
		if c != nil {
			c.EachStream(weigh)
		}
	}
	w.squeeze.MostUnder = max(w.squeeze.MostUnder, under/max(all, 1))
	for _, n := range w.relays {
		n.media = crowd.BusyWhenFull * calls[n.spec.ID] / float64(max(n.spec.Capacity, 1))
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
	return crowd.BusyWhenFull * float64(n.relay.Load().Calls) / float64(max(n.spec.Capacity, 1))
}

// overloaded draws whether a packet is lost because media asks for more than the machine has.
func (n *relayNode) overloaded() bool { return n.media > 1 && n.random.Float64() > 1/n.media }
