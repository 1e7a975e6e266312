package relay

import (
	"math/bits"
	"slices"

	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// A party counts in a tick if leastHeard of its packets came, and a tick if leastParties did, of leastCalls.
	leastHeard, leastParties, leastCalls = 24, 8, 4
	// A party may send up to triedShare of its first triedFor packets elsewhere, to try a direct path.
	triedShare, triedFor = 0.1, 3000
	// mostSent is what a party's rate allows in a tick. Its counters can claim any number.
	mostSent = uint32(tickEvery / LeastCost)
	// crowdedLoss must be exceeded for crowdedAfter ticks in a row, which one short outage does not do.
	crowdedLoss, crowdedAfter = ruinousLoss / 2, 3
	// crowdedHealth has calls slow down and look elsewhere. It is over leastHealth, so a mistake refuses nobody.
	crowdedHealth = 0.4
	// A limit passes as many packets however the calls slow down. If fewer than steadyShare of that come and half the loss stays, there is none.
	steadyShare = 0.88
	// Calls that have not slowed down by a tenth in trialTicks will not, so there is no point in asking.
	trialTicks, trialGain = 12, 1.1
	// Loss that has been put down to the calls' own networks is forgotten by usualFade a tick, so a mistake lasts a few minutes.
	usualFade = 0.998
	// A limit that slowing down has cured is kept in mind for knownTicks, and calls are held under nearShare of it,
	// which leaves room for what they gain before they hear. If pastShare of it comes with no loss, there was none.
	knownTicks, nearShare, pastShare = 240, 0.88, 1.05
	// nearHealth has calls slow down, but is no reason to leave.
	nearHealth = 0.5
	// callPackets is what a pair sends in a tick at full rate. A call that has just come is reckoned so, less by comingFade each tick.
	callPackets, comingFade = 360, 0.75
)

// An intake is what came of the parties' Media in one tick: how many packets in all, the share that each party lost, and in how many calls they are.
type intake struct {
	calls   int
	packets float64
	losses  []float64
}

// A front watches for a limit that lies before the machine, such as a firewall's, whose drops no counter here shows.
// Its sign is loss in what nearly every party sends. Bad networks can give that too, but their loss stays when the calls slow down.
type front struct {
	// run counts the ticks in a row with too much loss, and loss is their recent mean.
	run  int
	loss float64
	// limit is the packets that came in the tick that made it crowded, and before the loss when the present trial began.
	limit, before float64
	// usual is the loss that slowing down did not cure.
	usual float64
	// known counts down the ticks for which limit is kept in mind.
	known int
	// last is the packets of the last tick, and level the lesser of the last two: a call that comes back is counted twice for one.
	last, level float64
	// coming is the packets that the calls which have just come will add.
	coming float64
}

func (f *front) crowded() bool { return f.run >= crowdedAfter }

// near reports that so many more packets would come close to a limit that has lately been met.
func (f *front) near(more float64) bool { return f.known > 0 && f.level+more > nearShare*f.limit }

func (f *front) fitsAnother() bool { return !f.near(f.coming + callPackets) }

func (f *front) observe(in intake) {
	shared := 0.0
	if len(in.losses) >= leastParties && in.calls >= leastCalls {
		slices.Sort(in.losses)
		shared = in.losses[len(in.losses)/10]
	}
	f.usual *= usualFade
	f.last, f.level = in.packets, min(in.packets, f.last)
	f.coming, f.known = f.coming*comingFade, max(f.known-1, 0)
	if shared <= crowdedLoss+1.5*f.usual {
		if f.crowded() {
			f.known = knownTicks
		} else if f.level > pastShare*f.limit {
			f.known = 0
		}
		f.run = 0
		return
	}
	f.run++
	f.loss += (shared - f.loss) / float64(min(f.run, crowdedAfter))
	trialEnds := f.run%trialTicks == crowdedAfter
	switch {
	case f.run < crowdedAfter:
	case f.run == crowdedAfter:
		f.limit, f.before = in.packets, f.loss
	case in.packets < steadyShare*f.limit && shared > f.loss/2, trialEnds && 1-f.loss < trialGain*(1-f.before):
		f.run, f.usual, f.known = 0, f.loss, 0
	case trialEnds:
		f.before = f.loss
	}
}

// add takes what a seat's parties have sent since the last tick.
func (in *intake) add(s *seat) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := len(in.losses)
	for slot, p := range s.parties {
		if lanes := s.seated & wire.Slot(slot).Lanes(); lanes != 0 {
			if sent, share := p.sample(lanes); sent*share >= leastHeard {
				if in.packets += sent * share; p.sampled > triedFor || 1-share <= crowdedLoss || 1-share > triedShare {
					in.losses = append(in.losses, 1-share)
				}
			}
		}
	}
	if len(in.losses) > before {
		in.calls++
	}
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
