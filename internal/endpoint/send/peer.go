package send

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/plan"
	"github.com/harborline/harborline/internal/endpoint/share"
	"github.com/harborline/harborline/internal/wire"
)

const (
	// remember is how long a packet can still be reported on.
	remember = 8 * time.Second
	// reorderPatience is how long an overtaken packet is waited for, once a path has been seen to reorder.
	reorderPatience = 14 * time.Millisecond
	// absurd is a delay that no honest report shows.
	absurd = time.Minute
)

// A peer is one receiver.
type peer struct {
	slot  wire.Slot
	name  string
	heard time.Duration

	routes
	share.Member
	outlook  plan.Outlook // of the active path
	jam      plan.Jam
	hedge    plan.Hedge
	cliff    plan.Cliff
	told     told
	spending spending

	// failing is the chance that the newest frame, with the repair sent so far, never becomes usable.
	failing float64
	needKey bool
	beacon  beacon

	sent []sentPacket // in order of counter
	// reportAt and listed are the newest report's time and count of arrivals.
	reportAt time.Duration
	listed   uint32
	patience time.Duration
	// arrivedUpTo is when the newest packet to arrive, by any path, was sent.
	arrivedUpTo time.Duration
	backlog     backlog
	// reportCame is when it came, by our clock.
	reportCame time.Duration
	// theirLead is what it adds to its clock to check our frames' deadlines, and likelyLead our best guess at minus that.
	theirLead, likelyLead time.Duration
}

type sentPacket struct {
	on      *path
	counter uint32
	total   float64 // the backlog's
	*forecast.Packet
	stamp share.Stamp // only in a group
}

func (p *peer) record(now time.Duration, packet sentPacket) {
	for len(p.sent) > 0 && now-p.sent[0].Sent > remember {
		p.sent = p.sent[1:]
	}
	p.sent = append(p.sent, packet)
}

// report marks the packets that a report speaks of, unless a newer one has already come.
func (p *peer) report(now time.Duration, f *body.Report, likelyLead time.Duration) bool {
	if f.At <= p.reportAt || (f.At-likelyLead-now).Abs() > absurd || (f.Lead+likelyLead).Abs() > absurd {
		return false
	}
	missed := f.Before > p.listed
	p.reportAt, p.listed = f.At, f.Before+uint32(len(f.Arrivals))
	p.theirLead, p.likelyLead, p.reportCame = f.Lead, likelyLead, now
	p.needKey = p.needKey || f.NeedKey
	for _, a := range f.Arrivals {
		i, ok := slices.BinarySearchFunc(p.sent, a.Counter, func(s sentPacket, c uint32) int { return cmp.Compare(s.counter, c) })
		if !ok || f.At-a.At > absurd {
			continue
		}
		if missed {
			p.unknownBefore(i)
			missed = false
		}
		packet := p.sent[i]
		if packet.Fate == forecast.Lost && p.settledAt(i, a.At) {
			p.patience = reorderPatience
		}
		if packet.Fate != forecast.Arrived && packet.stamp != (share.Stamp{}) {
			packet.on.baseline.Lead = likelyLead
			p.Arrived(packet.stamp, packet.Size, packet.Sent, a.At)
		}
		packet.Fate, packet.Arrival = forecast.Arrived, a.At
		p.arrivedUpTo = max(p.arrivedUpTo, packet.Sent)
		p.backlog.arrived(packet)
	}
	for _, path := range p.paths {
		path.forecast.Report(now, f.At, p.patience)
	}
	return true
}

// unreported reports that the peer's reports have stopped, for longer than any frame can wait for one.
func (p *peer) unreported(now time.Duration) bool {
	return p.reportCame != 0 && now-p.reportCame > frame.Deadline
}

// settledAt reports whether the packet after the ith arrived just before at, so that the ith was merely overtaken.
func (p *peer) settledAt(i int, at time.Duration) bool {
	return i+1 < len(p.sent) && p.sent[i+1].Fate == forecast.Arrived && at-p.sent[i+1].Arrival < reorderPatience
}

// unknownBefore marks the packets that only lost reports could have listed.
func (p *peer) unknownBefore(end int) {
	for _, s := range p.sent[:end] {
		if s.Fate == forecast.InFlight {
			s.Fate = forecast.Unknown
		}
	}
}

// look refreshes the outlook for a peer's active path.
func (s *Sender) look(now time.Duration, p *peer) {
	if p.active != nil {
		p.outlook = p.outlookOf(now, p.planned())
		if s.group.Shared() {
			s.group.Temper(now, &p.Member, &p.outlook, p.theirLead, s.audio.rate(p))
		}
		p.cliff.Hold(now, &p.outlook)
		p.outlook.Recent = s.layers[p.Layer].recent
		p.outlook.Queue += time.Duration(float64(s.pacer.waiting(p.slot)) / p.outlook.Rate * float64(time.Second))
	}
}

func (p *peer) outlookOf(now time.Duration, path *path) plan.Outlook {
	o := plan.Outlook{Forecast: path.forecast.Forecast(now), Delay: p.lengths[path.Path], Silent: now - p.heard}
	if o.Measured {
		o.Delay = max(o.Base+p.theirLead, 0)
	}
	o.Adrift, o.Unsure = p.adrift(path), p.active != nil && p.unsure(now)
	p.complete(now, path, &o)
	o.Shaken = p.shake.lasts(now, &o)
	return o
}

// A cargo is an audio frame or a symbol, with every copy of it that was sent.
type cargo struct {
	copies []sentCopy
	// queued is who the pacer still holds a copy for.
	queued slots
}

type sentCopy struct {
	to wire.Slot
	by *path
	*forecast.Packet
}

func (c *cargo) arrived(p *peer) bool {
	return slices.ContainsFunc(c.copies, func(sent sentCopy) bool { return sent.to == p.slot && sent.Fate == forecast.Arrived })
}

// missing is the chance that a peer gets no copy.
func (c *cargo) missing(p *peer) float64 {
	chance, risk := 1.0, p.outlook.Risk()
	if c.queued.has(p.slot) {
		chance = risk
	}
	for _, sent := range c.copies {
		switch {
		case sent.to != p.slot:
		case sent.Fate == forecast.Arrived:
			return 0
		case sent.Fate != forecast.Lost && !sent.by.gaveUpOn(sent.Packet) && !p.leftBehind(sent):
			chance *= max(risk, sent.Doubt)
		}
	}
	return chance
}

// leftBehind reports that a copy was overtaken long ago, and that no forecast will rule it lost: it took a
// path that the media has left, or one whose forecast has since begun afresh.
func (p *peer) leftBehind(c sentCopy) bool {
	patience := frame.Deadline / 2
	switch {
	case c.Fate != forecast.InFlight || c.by == p.also || c.by == p.active && p.also != nil:
		return false
	case c.by == p.active && (c.by.forecast == nil || c.by.forecast.Awaits(c.Packet)):
		return false
	case c.by == p.active:
		patience = 2 * reorderPatience
	}
	return p.arrivedUpTo-c.Sent > patience
}

// slots is a set of parties.
type slots uint8

func only(s wire.Slot) slots         { return 1 << s }
func (m slots) has(s wire.Slot) bool { return m&only(s) != 0 }
