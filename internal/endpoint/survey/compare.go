package survey

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// heldBack is a round trip so long that the reply may have been delayed as feedback is. Only its way out then counts.
	heldBack = 900 * time.Millisecond
	// A reply is missed once it is overdue behind another's, beyond their difference in distance.
	overdue = 120 * time.Millisecond
	// agreeing is in how many rounds running a delay must show, since a radio may stall between any two packets.
	agreeing = 3
	// Loss is believed at sureLoss standard deviations, which is seven misses to none, and is worth more rounds from hintedLoss.
	sureLoss, hintedLoss = 2.5, 1.4
	// Each miss of the relay's own asks for surerEach more, up to surerUpTo. A lossy access link makes such leads by chance, round after round.
	surerEach, surerUpTo = 0.25, 4
	// settledRounds would have shown the loss of a spoiled route.
	settledRounds = 10
	// A route that is the bottleneck holds a frame for longer than leastQueue, much of the time.
	leastQueue = 15 * time.Millisecond
	// One round that shows a relay to be better by hint is worth another at once.
	hint = 0.15
)

// A Need is what kind of round would tell more.
type Need uint8

// The needs. A round with Gauges has Probes too.
const (
	Nothing Need = iota
	Probes
	Gauges
)

// A Finding is how a party's leg to one relay compares with that to another. Less is better, and 0 is no difference that can be trusted.
type Finding struct {
	// Known says that there have been enough rounds to speak.
	Known bool
	// Longer is of the round trip, and Lossier is there and back. Thinner is a price.
	Longer           time.Duration
	Lossier, Thinner float64
	// Rate is what Gauges have shown of the relay, each way in which it is wider. Otherwise it is 0.
	Rate [2]float64
	// Hints is set while the newest rounds favour the relay more than the finding does. Lacks is set until it would have shown any fault.
	Hints, Lacks Need
	// Queued, unless it is 0, is when the newest round was sent, in which the home's route had a queue of its own. That is a reason to gauge any relay.
	Queued time.Duration
	// AsOf is when the newest round was sent that both relays answered.
	AsOf time.Duration
	// Due, unless it is 0, is when a reply that is awaited will count as missed.
	Due time.Duration
}

// A tally is the rounds that two relays shared, newest first.
type tally struct {
	// rounds were answered by either. In wins only the first answered, and in losses only the second. lastWon says which the newest was.
	rounds, wins, losses int
	lastWon              bool
	// longer is by how much the first's round trip was, and seemed the same with no allowance for stalls, for the newest.
	longer samples[time.Duration]
	seemed time.Duration
	// queued is when the newest was sent, if it had no Gauges and the second's probe met a queue that the first's did not. Only
	// relays that are about as near can show that, since their replies meet the same queue on the way back.
	queued time.Duration
	// ownQueue says that the newest few all did.
	ownQueue bool
	// rates are on the way out and on the way back.
	rates [2]stretches
}

// samples keeps the first few that it is given.
type samples[T any] struct {
	of [mostRounds]T
	n  int
}

func (s *samples[T]) add(v T) {
	if s.n < len(s.of) {
		s.of[s.n], s.n = v, s.n+1
	}
}

// newest returns up to so many.
func (s *samples[T]) newest(n int) []T { return s.of[:min(s.n, n)] }

// Compare finds how the leg to y differs from that to the home, for a party that fares so.
func (s *Survey) Compare(now time.Duration, y, home wire.Topic, fare Fare) (f Finding) {
	var t tally
	nearest, homeNearest := s.least(y), s.least(home)
	farther := nearest - homeNearest
	var ours, theirs *trip
	for i := len(s.trips) - 1; i >= 0 && s.trips[i].sent >= now-memory; i-- {
		switch next := &s.trips[i]; next.relay {
		case y:
			ours = next
		case home:
			theirs = next
		}
		if ours == nil || theirs == nil || ours.sent != theirs.sent {
			continue
		}
		switch {
		case ours.answered() && theirs.answered():
			t.rounds, f.AsOf = t.rounds+1, max(f.AsOf, ours.sent)
			t.addDelay(ours, theirs, nearest, farther)
			t.addRates(ours, theirs)
		case ours.answered() && s.missed(now, ours, nearest, -farther, &f.Due):
			t.lastWon = t.lastWon || t.rounds == 0
			t.rounds, t.wins = t.rounds+1, t.wins+1
		case theirs.answered() && s.missed(now, theirs, homeNearest, farther, &f.Due):
			t.rounds, t.losses = t.rounds+1, t.losses+1
		}
		ours, theirs = nil, nil
	}
	if fare.Reliable {
		s.findReliable(now, y, home, &t, fare, &f)
		return f
	}
	t.findDelay(&f)
	t.findLoss(&f, fare)
	t.ownQueue = f.Known && farther < 2*leastQueue && f.Longer < farther-leastQueue
	t.findRate(&f, fare)
	return f
}

// least is a relay's shortest round trip, or 0.
func (s *Survey) least(relay wire.Topic) (least time.Duration) {
	for i := range s.trips {
		if t := &s.trips[i]; t.relay == relay && t.answered() {
			least = min(cmp.Or(least, t.took()), t.took())
		}
	}
	return least
}

// missed reports whether the partner of an answered trip, which has so much farther to go, should have been answered by now.
// Replies that are held back keep their order, so only a later one shows it.
func (s *Survey) missed(now time.Duration, answered *trip, least, farther time.Duration, due *time.Duration) bool {
	wait := overdue + min(max(farther, 0), 2*overdue)
	if answered.took() >= heldBack {
		return s.reached > answered.sent+wait
	}
	at := answered.probe.back + wait + answered.took() - least // where there is a queue, it swings
	if now < at && (*due == 0 || at < *due) {
		*due = at
	}
	return now >= at
}

// addDelay takes a round that both relays answered. The access link may have stalled between the two replies, and that time is not the
// route's. Where it has a queue, that swings, so it takes more to hint at anything.
func (t *tally) addDelay(ours, theirs *trip, least, farther time.Duration) {
	longer, swing := ours.probe.back-theirs.probe.back, (ours.took()-least)/2
	credible := min(farther, longer+theirs.probe.stalled-ours.probe.stalled)
	if min(ours.took(), theirs.took()) >= heldBack {
		longer = 2 * (ours.probe.there - theirs.probe.there)
		credible, swing = longer, 0
	}
	if t.longer.n == 0 {
		t.seemed = longer + swing
		if theirs.size == 0 && farther < 2*leastQueue && t.seemed < farther-leastQueue {
			t.queued = theirs.sent
		}
	}
	t.longer.add(max(longer, credible))
}

// findDelay credits the relay with only what all the newest rounds agree on.
func (t *tally) findDelay(f *Finding) {
	if t.longer.n == 0 {
		return
	}
	f.Longer, f.Known = slices.Max(t.longer.newest(agreeing)), t.longer.n >= agreeing
	if !f.Known {
		f.Longer = max(f.Longer, 0)
	}
	if DelayPrice*(min(f.Longer, 0)-t.seemed).Seconds() > hint {
		f.Hints = Probes
	}
}

// findLoss is McNemar's test. Loss on the access link takes either relay's packet as often as the other's.
func (t *tally) findLoss(f *Finding, fare Fare) {
	lead := float64(t.wins - t.losses)
	deviations := lead / math.Sqrt(max(float64(t.wins+t.losses), 1))
	switch {
	case deviations >= sureLoss+surerEach*float64(min(t.losses, surerUpTo)):
		f.Lossier, f.Known = -min(lead/float64(t.rounds), fare.mostLoss()), true
	case deviations >= hintedLoss || t.lastWon && lead > 0:
		f.Hints = Probes
	case deviations <= -hintedLoss:
		f.Lossier = -lead / float64(t.rounds)
	}
	if t.rounds < agreeing || t.rounds < settledRounds && fare.Measured() { // with no picture, a mistake costs less than the rounds
		f.Lacks = Probes
	}
}
