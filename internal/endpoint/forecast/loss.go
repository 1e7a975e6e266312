package forecast

import (
	"math"
	"time"
)

const (
	// usualQueue is how many bytes a queue is taken to hold until it has held more, or overflowed: 250 ms at 3 Mbit/s, and a little more.
	usualQueue = 100_000.0
	// How long loss is remembered: briefly to see it begin, and longer to measure it. Found by search (journal/control.md).
	shortMemory = 400 * time.Millisecond
	longMemory  = 2500 * time.Millisecond
)

const (
	// A queue longer than standing, and near its recent peak, may be full.
	standing = 60 * time.Millisecond
	nearPeak = 0.75
	// Of a run of losses that lasts longer than blackout and blackoutPackets, the rest says nothing about chance.
	blackout        = 80 * time.Millisecond
	blackoutPackets = 10
	// Losses come in runs if those are inRuns long on average. Only the first runCounts of one speak of the level of loss.
	inRuns, runCounts = 1.8, 2
	// A queue whose size is known does not drop as much as drowning, so that was not the limit.
	drowning = 0.35
	// significant is how many deviations of extra loss under pressure show an overflow.
	significant = 3.5
)

// A tally counts packets and losses, both fading.
type tally struct{ packets, lost float64 }

func (t *tally) fade(by float64) { t.packets *= by; t.lost *= by }

func (t *tally) add(lost bool) {
	t.packets++
	if lost {
		t.lost++
	}
}

// share is the share lost, with a few packets of prior belief that none are.
func (t tally) share() float64 { return t.lost / (t.packets + 4) }

// loss tells random loss from overflow. Chance strikes any packet alike, but a
// full queue or an empty token bucket strikes those under pressure: at the back
// of a train, or behind a standing queue.
type loss struct {
	short, long tally // all that is not put down to overflow
	// calm and pressed compare the two kinds of packet over the short memory; calmLong steadies the first.
	calm, calmLong, pressed tally
	// afterLoss counts the packets that followed a lost one.
	afterLoss tally

	at, runStart time.Duration
	inRun        bool
	runLength    int
	peak         float64 // the recent longest wait, in seconds
	overflow     float64
	// full is how many bytes the queue held when it last overflowed, and deepest the most that it has held.
	full, deepest float64

	chance    chance
	turns     turns
	delivered mean
	brim      brim
	policer   policer
}

func (l *loss) add(p *Packet, waited time.Duration, rate float64) {
	lost := p.Fate == Lost
	if lost && !l.inRun {
		l.runStart, l.runLength = p.Sent, 0
	}
	l.runLength++
	wasInRun := l.inRun
	if l.inRun = lost; lost && p.Sent-l.runStart > blackout && l.runLength > blackoutPackets {
		return
	}
	l.age(p.Sent)
	explained, innocent := max(l.calm.share(), l.calmLong.share()), l.turns.innocent(p.Sent)
	if innocent {
		explained = 1
	}
	l.brim.add(p, waited.Seconds()*rate, explained)
	if !lost {
		l.delivered.bytes += float64(p.Size)
		if l.deepest = max(l.deepest, waited.Seconds()*rate); waited.Seconds()*rate > 2*l.full {
			l.full = 0
		}
	}
	l.peak = max(l.peak, waited.Seconds())
	// A policer drops the tails of trains too, and can pass for a shallow queue.
	if waited < standing && rate > leastPoliced && (!l.brim.spills(p, waited.Seconds()*rate) || l.short.share() > drowning) {
		l.policer.add(p, l.delivered.rate(), min(l.run(), 2))
	}

	queued := !innocent && (waited > standing && waited.Seconds() > nearPeak*l.peak || l.brim.spills(p, waited.Seconds()*rate))
	if queued || p.Place > 1 {
		l.pressed.add(lost)
	} else {
		l.calm.add(lost)
		l.calmLong.add(lost)
	}
	if !queued && (l.overflow == 0 || p.Place <= 1) {
		l.count(p.Sent, lost, wasInRun)
	}
	l.judge(p, waited, rate)
}

// count takes a packet that only chance could have lost.
func (l *loss) count(sent time.Duration, lost, inRun bool) {
	l.short.add(lost)
	l.long.add(lost)
	if !inRun || l.runLength <= runCounts {
		l.chance.add(sent, lost)
	}
	if inRun {
		l.afterLoss.add(lost)
	}
}

func (l *loss) age(now time.Duration) {
	passed := now - l.at
	if passed < 5*time.Millisecond {
		return
	}
	short, long := math.Exp(-float64(passed)/float64(shortMemory)), math.Exp(-float64(passed)/float64(longMemory))
	for _, t := range []*tally{&l.short, &l.calm, &l.pressed} {
		t.fade(short)
	}
	for _, t := range []*tally{&l.long, &l.calmLong, &l.afterLoss} {
		t.fade(long)
	}
	l.delivered = mean{l.delivered.bytes * short, l.delivered.seconds*short + shortMemory.Seconds()*(1-short)}
	l.peak *= long
	l.at = now
}

// judge decides whether packets under pressure are being lost more than chance explains.
func (l *loss) judge(p *Packet, waited time.Duration, rate float64) {
	chance := max(l.calm.share(), l.calmLong.share())
	excess := l.pressed.share() - chance
	if l.overflow = 0; excess < significant*deviation(l.pressed, l.calm, l.run()) {
		return
	}
	l.overflow = excess * l.pressed.packets / (l.pressed.packets + l.calm.packets)
	if p.Fate != Lost {
		return
	}
	if waited >= standing {
		l.full = waited.Seconds() * rate
	}
}

func (l *loss) run() float64 { return 1 / (1 - min(l.afterLoss.share(), 0.85)) }

func (l *loss) predict(reactive bool) (random, run, overflow float64) {
	switch {
	case reactive:
		random = l.short.share()
	case l.run() > inRuns, l.long.lost < 1: // each run would look like a new level, and no belief is ever quite zero
		random = l.long.share()
	default:
		random = l.chance.mean()
	}
	return min(l.policer.chance(random, l.at), 0.6), l.run(), l.overflow
}

// randomShare is the share of lost packets that crossed the bottleneck first.
func (l *loss) randomShare() float64 {
	if l.pressed.lost < 1 || l.turns.innocent(l.at) {
		return 1
	}
	return min(max(l.short.share(), l.long.share(), l.chance.mean())/l.pressed.share(), 1)
}

// queueLimit is the backlog, in bytes, beyond which a packet is expected to be dropped.
func (l *loss) queueLimit() float64 {
	if l.full > 0 {
		return l.full
	}
	return max(usualQueue, 1.5*l.deepest)
}
