package relay

import (
	"math/bits"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// A party counts in a tick if leastHeard of its packets came. Loss is shared only if leastParties have it, of leastCalls.
	leastHeard, leastParties, leastCalls = 24, 8, 4
	// A party may send up to triedShare of its first triedFor packets elsewhere, to try a direct path.
	triedShare, triedFor = 0.1, 3000
	// mostSent is what a party's rate allows in a tick. Its counters can claim any number.
	mostSent = uint32(tickEvery / LeastCost)
	// fullPacket is about the mean size of a call's Media at full rate, in bytes on the wire.
	fullPacket = 1000
	// reportLife is a little over the time between a party's Probes.
	reportLife = 2500 * time.Millisecond
)

// A lossSurvey is what became of the Media that went one way in one tick.
// Parties on TCP lose nothing that shows, so they have no say.
type lossSurvey struct {
	// packets got through, in all, and fill is their mean size as a share of a full one's, or 0 if that is not known.
	packets, fill float64
	// losses has the share that each party lost, and calls counts those in which one lost over crowdedLoss.
	losses []float64
	calls  int
}

// shared is the loss that two parties in three have at least. It cannot ask for all, as a queue spares those whose frames come while the others are silent.
func (v *lossSurvey) shared() float64 {
	n := len(v.losses)
	if n < leastParties || v.calls < leastCalls {
		return 0
	}
	slices.Sort(v.losses)
	return v.losses[min(n/3, n-leastParties)]
}

// add takes a seat's parties, each as measure finds it.
func (v *lossSurvey) add(s *seat, measure func(p *party, lanes wire.Mask) (packets, loss float64, known bool)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	worst := 0.0
	for slot, p := range s.parties {
		if lanes := s.seated & wire.Slot(slot).Lanes(); lanes != 0 {
			packets, loss, known := measure(p, lanes)
			if v.packets += packets; known && packets >= leastHeard {
				v.losses, worst = append(v.losses, loss), max(worst, loss)
			}
		}
	}
	if worst > crowdedLoss {
		v.calls++
	}
}

// A downlink is what a lane's Probes say of the Media that is sent to it.
type downlink struct {
	probes sequence
	// copies is the tally's at the last tick, which added so many packets.
	copies uint64
	sent   uint32
	// arrived is how many packets a tick got through when loss was reported. Both hold for ticksLeft.
	arrived, loss float32
	ticksLeft     uint8
}

// hearLoss takes the report in a Probe, if that is fresh and from a seated lane.
func (s *seat) hearLoss(q request, m wire.Loss) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.lane(q.header.From)
	if l == nil || l.peer != q.from || !l.downlink.probes.accept(q.header.Counter) {
		return
	}
	d := &l.downlink
	d.loss, d.ticksLeft = float32(m.Percent)/100, uint8(reportLife/tickEvery)
	d.arrived = float32(d.sent) * (1 - d.loss)
}

// A volume is the Media that was sent in one tick.
type volume struct{ packets, bytes float64 }

// fill serves for the way in too, as the packets are the same.
func (v *volume) fill() float64 { return v.bytes / max(v.packets, 1) / fullPacket }

// outward measures what a party gets, and adds what it was sent. Its loss is that of the lane that is sent most.
func (v *volume) outward(p *party, lanes wire.Mask) (packets, loss float64, known bool) {
	var most uint32
	for m := lanes; m != 0; m &= m - 1 {
		l := p.lane(first(m))
		d, copies := &l.downlink, l.tally().copies.Load()
		added := copies - d.copies
		d.copies, d.sent = copies, min(uint32(added), FreeCopies*mostSent)
		v.packets += float64(d.sent)
		v.bytes += float64(min(uint32(added>>32), d.sent*wire.MaxDatagram) + d.sent*wire.IPOverhead)
		arrived := float32(d.sent)
		if d.ticksLeft > 0 {
			if d.ticksLeft--; d.loss > crowdedLoss {
				arrived = d.arrived // less may have been sent since, and then less of it lost
			}
			if d.sent > most {
				most, loss, known = d.sent, float64(d.loss), true
			}
		}
		packets += float64(arrived)
	}
	return packets, loss, known
}

// inward measures what a party sends, by the holes in its counters.
func (p *party) inward(lanes wire.Mask) (packets, loss float64, known bool) {
	sent, share := p.sample(lanes)
	for m := lanes; m != 0; m &= m - 1 {
		known = known || !p.lane(first(m)).peer.TLS
	}
	loss, p.came = 1-share, float32(sent*share)
	trying := p.sampled <= triedFor && loss > crowdedLoss && loss <= triedShare
	return sent * share, loss, known && !trying
}

// sample returns how much Media the party has sent since the last call, and the share that came of the latest whole blocks of that.
// Its lanes share one sequence.
func (p *party) sample(lanes wire.Mask) (sent, share float64) {
	from := p.sampled
	for m := lanes; m != 0; m &= m - 1 {
		p.sampled = max(p.sampled, uint32(p.lane(first(m)).tally().news.Load()>>32))
	}
	end := p.sampled / spentBlock
	blocks, heard := min(end-from/spentBlock, spentBlocks-1), 0
	if from == 0 || blocks == 0 { // a call that has moved here sent what went before to another relay
		return 0, 0
	}
	for block := end - blocks; block < end; block++ {
		var came uint32
		for m := lanes; m != 0; m &= m - 1 {
			came |= p.lane(first(m)).tally().forwarded(block)
		}
		heard += bits.OnesCount32(came)
	}
	return float64(min(p.sampled-from, mostSent)), float64(heard) / float64(blocks*spentBlock)
}
