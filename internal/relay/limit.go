package relay

import "cmp"

const (
	// crowdedLoss must be exceeded for crowdedAfter ticks in a row, which one short outage does not do.
	crowdedLoss, crowdedAfter = ruinousLoss / 2, 3
	// crowdedHealth has calls slow down and look elsewhere. It is over leastHealth, so it refuses nobody by itself.
	crowdedHealth = 0.4
	// A limit passes as many packets however the calls slow down. If fewer than steadyShare of that come and half the loss stays, there is none.
	steadyShare = 0.88
	// Calls that have not slowed down by a tenth in trialTicks will not, so there is no point in asking.
	trialTicks, trialGain = 12, 1.1
	// Loss that has been put down to the calls' own networks is forgotten by usualFade a tick, so a mistake lasts a few minutes.
	usualFade = 0.998
	// Loss over mostUsual is never put down to them. Senders then stop and start by themselves, so a trial would show nothing.
	mostUsual = 1.0 / 3
	// A limit that slowing down has cured is kept in mind for knownTicks, and calls are held under nearShare of it,
	// which leaves room for what they gain before they hear. If pastShare of it comes with no loss, there was none.
	knownTicks, nearShare, pastShare = 240, 0.88, 1.05
	// nearHealth has calls slow down, but is no reason to leave.
	nearHealth = 0.5
	// callPackets is what a pair sends in a tick at full rate. A call that has just come is reckoned so, less by comingFade each tick.
	callPackets, comingFade = 360, 0.75
	// seatsRegained a tick is one in 30 s, so that parties who feign a limit cannot keep out the honest ones who would outvote them.
	seatsRegained = 1.0 / 60
	// seatsTried is one in 4 s, after calmTicks. Loss that came once may have been a router's bad moment, and only more calls can show that.
	seatsTried, calmTicks = 1.0 / 8, 30
)

// A hiddenLimit watches one direction for a limit outside the machine, such as a firewall's or a cloud's, whose drops no counter here shows.
// Its sign is loss that most parties share. Bad networks can give that too, but their loss stays when the calls slow down.
//
// It keeps the limit in full packets' worth of bytes, as calls that slow down send smaller packets more than fewer.
// If the limit is really on packets, they meet it again, and it is then learned for their size.
type hiddenLimit struct {
	// run counts the ticks in a row with too much loss, and loss is their recent mean.
	run  int
	loss float64
	// limit is the most that came in a tick while it was last crowded. News of loss is late, so the last such tick may have had far less.
	limit float64
	// packets came in the tick that began the trial, and before is the loss then.
	packets, before float64
	// usual is the loss that slowing down did not cure.
	usual float64
	// known counts down the ticks for which limit is kept in mind.
	known int
	// last is what came in the last tick, and level the lesser of the last two: a call that comes back is counted twice for one.
	last, level float64
	// coming is the packets that the calls which have just come will add.
	coming float64
	// seats is how many calls there were when the limit was met, and a few more as time passes.
	seats float64
	// again is set once it has been crowded a second time, while the first was kept in mind.
	again bool
}

func (f *hiddenLimit) crowded() bool { return f.run >= crowdedAfter }

// near reports that so many more packets would come close to a limit that has lately been met.
func (f *hiddenLimit) near(more float64) bool { return f.known > 0 && f.level+more > nearShare*f.limit }

func (f *hiddenLimit) fitsAnother() bool { return !f.near(f.coming + callPackets) }

// full reports that the limit has lately been met with no more calls than these.
func (f *hiddenLimit) full(calls int) bool { return f.met() && calls >= int(f.seats) }

// keptBack returns how many of some seats it leaves only to failover.
func (f *hiddenLimit) keptBack(capacity int) int {
	if !f.met() {
		return 0
	}
	return capacity - int(f.seats)
}

func (f *hiddenLimit) met() bool { return f.crowded() || f.known > 0 }

func (f *hiddenLimit) observe(in lossSurvey, calls int) {
	shared, came := in.shared(), in.packets*cmp.Or(in.fill, 1)
	switch f.again = f.known > 0 && (f.again || f.crowded()); {
	case !f.met():
		f.seats = float64(calls)
	case f.again || f.run > 0 || f.known > knownTicks-calmTicks:
		f.seats += seatsRegained
	default:
		f.seats += seatsTried
	}
	f.usual *= usualFade
	f.last, f.level = came, min(came, f.last)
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
	if f.run == crowdedAfter {
		f.limit = came
	} else if f.crowded() {
		f.limit = max(f.limit, f.level)
	}
	trialEnds := f.run == crowdedAfter+trialTicks
	switch {
	case f.run < crowdedAfter:
	case f.run == crowdedAfter, f.loss > mostUsual:
		f.run, f.packets, f.before = crowdedAfter, in.packets, f.loss
	case in.packets < steadyShare*f.packets && shared > f.loss/2, trialEnds && 1-f.loss < trialGain*(1-f.before):
		f.run, f.usual, f.known = 0, f.loss, 0
	}
}
