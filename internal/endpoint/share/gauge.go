package share

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
)

const (
	// loadSpan is the least time that the uplink's load is measured over.
	loadSpan = 120 * time.Millisecond
	// A run of losses that lasts for blackout is an outage or a dead relay, and says nothing about load.
	blackout = 120 * time.Millisecond
	// Packets that leave within inTrain of each other are one train: a full one takes 2 ms at the least pace.
	inTrain = 3 * time.Millisecond
	// Loss is counted in packets of usualPacket bytes.
	usualPacket = 600.0
	// keptReadings cover the longest that one path's reports trail another's.
	keptReadings = 8
	// lossFade is what is left of a path's losses after each span.
	lossFade = 0.9
	// Up to likelyChance of packets are taken to be lost by chance, after the queue, until an overflow is suspected.
	likelyChance = 0.18
)

// A Stamp is what had been sent when a packet left, the packet included.
type Stamp struct {
	all, own int64 // bytes: on the uplink, and to this receiver
	number   int64 // of packets to this receiver
	by       *Baseline
}

// A gauge measures the path to one receiver, from the packets that it reports.
type gauge struct {
	queue standing
	// sent stamps the newest packet, and newest the newest that arrived, which left at newestSent.
	sent, newest Stamp
	newestSent   time.Duration

	// spacing is that of packets which left one straight after the other.
	spacing spacing

	arrived  int64 // bytes
	marks    []mark
	brokenAt time.Duration // when the last break in arrivals ended
	// span counts the packets since spanFrom, and losses those of the last ten spans or so.
	span, losses tally
	spanFrom     time.Duration
	readings     []reading
}

// A mark is a recent arrival.
type mark struct {
	Stamp
	at      time.Duration
	arrived int64
}

// A reading is a path's standing queue and its downlink's load, as met by packets sent up to some time.
type reading struct {
	sent, queue time.Duration
	load        float64
}

func (g *gauge) arrive(stamp Stamp, size int, sent, at time.Duration) {
	g.queue.add(at-sent, stamp.by)
	if ahead := float64(stamp.number - g.newest.number); ahead > 0 {
		if n := len(g.marks); ahead == 1 && n > 0 && stamp.by == g.newest.by && sent-g.newestSent < inTrain {
			g.spacing.add(at, float64(stamp.all-g.newest.all), at-g.marks[n-1].at)
		}
		if sent-g.newestSent > blackout || stamp.by != g.newest.by {
			ahead = 1
		}
		lost := 0.0 // in packets of the usual size, since a policer spares small ones
		if ahead > 1 {
			lost = float64(stamp.own-g.newest.own-int64(size)) / usualPacket
		}
		g.span = g.span.plus(1, tally{lost + float64(size)/usualPacket, lost})
		g.newest, g.newestSent = stamp, sent
	} else if stamp.by == g.newest.by {
		g.span.lost -= float64(size) / usualPacket // it was only overtaken
	}
	if len(g.marks) > 0 && at-g.marks[len(g.marks)-1].at > blackout {
		g.brokenAt = at
	}
	g.arrived += int64(size)
	old := 0
	for old+1 < len(g.marks) && (at-g.marks[old+1].at >= loadSpan || len(g.marks)-old > body.MaxArrivals) {
		old++
	}
	g.marks = append(slices.Delete(g.marks, 0, old), mark{stamp, at, g.arrived})
}

// endSpan returns the fate of the packets in the span just over, and when the first of them was sent.
func (g *gauge) endSpan(downlinkLoad float64) (t tally, from time.Duration) {
	t, from = tally{g.span.packets, min(max(g.span.lost, 0), g.span.packets)}, g.spanFrom
	g.span, g.spanFrom, g.losses = tally{}, g.newestSent, g.losses.plus(lossFade, t)
	g.readings = slices.Delete(g.readings, 0, max(len(g.readings)+1-keptReadings, 0))
	g.readings = append(g.readings, reading{g.newestSent, g.queue.length, downlinkLoad})
	return t, from
}

// queueAt returns the queue that packets sent at the given time met, or false if no report has got that far.
func (g *gauge) queueAt(sent time.Duration) (time.Duration, bool) {
	i := slices.IndexFunc(g.readings, func(r reading) bool { return r.sent >= sent })
	if i < 0 {
		return 0, false
	}
	return max(g.readings[i].queue, g.readings[max(i-1, 0)].queue), true
}

// steady reports whether packets have been arriving without a break. Across one, no load can be measured.
func (g *gauge) steady() bool { return g.marks[len(g.marks)-1].at-g.brokenAt > loadSpan }

// uplinkLoad is the rate at which the uplink has lately passed all our packets, whoever they were for.
// Those for others are taken to have fared as this receiver's did.
func (g *gauge) uplinkLoad(overflowing bool) float64 {
	first, last := g.marks[0], g.marks[len(g.marks)-1]
	bytes := float64(last.all - first.all)
	if sent := last.own - first.own; sent > 0 {
		passed := float64(last.arrived-first.arrived) / float64(sent)
		if !overflowing {
			passed += likelyChance
		}
		bytes *= min(passed, 1)
	}
	return max(bytes, 0) / max(last.at-first.at, loadSpan/2).Seconds()
}

// offered is the rate at which we were sending, when the packets that last arrived left.
func (g *gauge) offered() float64 {
	first, last := g.marks[0], g.marks[len(g.marks)-1]
	return max(float64(last.all-first.all), 0) / max(last.at-first.at, loadSpan/2).Seconds()
}
