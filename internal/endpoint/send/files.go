package send

import (
	"cmp"
	"math"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/bulk"
	"github.com/harborline/harborline/internal/endpoint/egress"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// This file is when a chunk of a file goes: whenever its path would soon be idle, even in the low future.

const ( // from journal/files.md
	// A chunk goes behind a queue of at most besideQueue beside a picture, hurriedQueue if it is hurried, and aloneQueue with no picture.
	besideQueue, hurriedQueue, aloneQueue = 0.003, 0.01, 0.025
	// Nor does it go while an outage is likelier than outOdds.
	outOdds = 0.2
	// A file has trickleShare of a path with a queue under trickleQueue in any case, so that it ends.
	trickleShare, trickleQueue = 0.03, 0.1
	// A hurried one holds the picture to hurriedShare of the path.
	hurriedShare = 1.0 / 3
	// A chunk takes chunkLasts of its path, but has at least leastChunk bytes.
	chunkLasts, leastChunk = 0.01, 270.0
)

// files is the pacing of chunks.
type files struct {
	// to is who is being sent a file, hurried who in a hurry, and held whose picture makes way for that.
	to, hurried, held flight.Set
	// From spareAt a receiver's path has under its queue, and room for at most allowance bytes. At trickleAt it is due a chunk in any case.
	spareAt, trickleAt, queue [wire.Places]forecast.Seconds
	allowance                 [wire.Places]float64
	// well is whose path can bear a trickle, and last who had the last chunk.
	well flight.Set
	last wire.Slot
}

// followFiles notes who is being sent one. A party that captures nothing plans only meanwhile, and then forgets its paths.
func (s *Sender) followFiles(now time.Duration) {
	was := s.files.to
	s.files.to, s.files.hurried = 0, 0
	for slot := range s.party.All {
		if s.Files[slot] == nil {
			continue
		}
		some, hurried := s.Files[slot].Sending()
		if some {
			s.files.to |= flight.Only(slot)
		}
		if hurried {
			s.files.hurried |= flight.Only(slot)
		}
	}
	if s.news = s.news || s.files.to&^was != 0; was != 0 && s.files.to == 0 && !s.capturing {
		for slot := range s.party.All {
			s.Add(now, slot, s.peers[slot].name)
		}
	}
}

// width is the rate of a leg, or of its policer.
func width(f *forecast.Forecast) forecast.Rate {
	if f == nil {
		return math.Inf(1)
	}
	return min(f.Level, cmp.Or(f.Limit, f.Level))
}

// widths are the most that can be sent to everyone together, and to a receiver, as far as its path shows.
func (s *Sender) widths(slot wire.Slot) (all, own forecast.Rate) {
	up, down := s.out.Routes[slot][0].Legs()
	all = min(width(up), cmp.Or(s.out.Limit.Rate, math.Inf(1)), cmp.Or(s.out.Ceiling(slot).Rate, math.Inf(1)))
	return all, min(all, width(down), cmp.Or(s.out.Limits[slot].Rate, all), egress.MostRate)
}

// routed returns those of some receivers that have a path in use.
func (s *Sender) routed(to flight.Set) flight.Set {
	for slot := range to.All {
		if len(s.out.Routes[slot]) == 0 {
			to &^= flight.Only(slot)
		}
	}
	return to & s.situation.Audience
}

// makeWay holds back the pictures that share a leg with a hurried file.
func (s *Sender) makeWay() {
	s.files.held = 0
	for hurried := range s.routed(s.files.hurried).All {
		all, own := s.widths(hurried)
		for slot := range s.situation.Audience.All {
			r, rate := &s.situation.Receivers[slot], all
			if slot == hurried {
				rate = own
			}
			if kbps := max(hurriedShare*rate/125, frame.MinKbps); kbps < cmp.Or(r.Enough, frame.MaxKbps) {
				r.Enough, s.files.held = kbps, s.files.held|flight.Only(slot)
			}
		}
	}
}

// findSpare takes a new forecast.
func (s *Sender) findSpare(now forecast.Seconds) {
	f := &s.files
	f.well = 0
	for slot := range s.routed(f.to).All {
		p, r := s.out.Routes[slot][0], &s.situation.Receivers[slot]
		up, down := p.Legs()
		out, allowance := 0.0, math.Inf(1)
		for _, l := range [...]*forecast.Forecast{cmp.Or(up, down), down} {
			out, allowance = max(out, l.Futures[forecast.Out].Weight), min(allowance, 4*(l.Allowance-l.Limit*forecast.Horizon))
		}
		if out < 0.5 && !r.Resuming && p.Wait(forecast.Expected) < trickleQueue {
			f.well |= flight.Only(slot)
		}
		queue, troubled := aloneQueue, out > outOdds || r.Most > 0 || p.Swamped
		if v := s.seenBy(slot); s.now < v.activeUntil && !r.Rests && !s.sources.pauses[event.StreamOf(event.Video, v.Track)].On {
			queue, troubled = besideQueue, troubled || !s.planner.To[slot].Gets
			if f.hurried.Has(slot) {
				queue = hurriedQueue
			}
		}
		f.queue[slot] = queue
		if f.spareAt[slot], f.allowance[slot] = now+p.Wait(forecast.Low)-queue, allowance; troubled {
			f.allowance[slot] = 0
		}
	}
}

// occupy notes that so many bytes have left for some lanes.
func (s *Sender) occupy(now forecast.Seconds, to wire.Mask, bytes float64) {
	f := &s.files
	for slot := range s.routed(f.well).All {
		up, down := s.out.Routes[slot][0].Legs()
		rate := cmp.Or(up, down).Futures[forecast.Low].Rate
		if to&slot.Lanes() != 0 {
			rate = min(rate, down.Futures[forecast.Low].Rate)
		}
		f.spareAt[slot] = max(f.spareAt[slot], now-f.queue[slot]) + bytes/rate
		f.allowance[slot] -= bytes
	}
}

// chunkDue is when a receiver is to have its next chunk.
func (s *Sender) chunkDue(now forecast.Seconds, slot wire.Slot) forecast.Seconds {
	f, ahead := &s.files, 0.0
	if s.out.Holds(slot) {
		return math.Inf(1)
	}
	due := max(f.trickleAt[slot], s.out.ChunkReady(now, slot, egress.VideoAhead))
	if f.hurried.Has(slot) {
		ahead = egress.VideoAhead / 2
	}
	if f.allowance[slot] > 0 {
		due = min(due, max(f.spareAt[slot], s.out.ChunkReady(now, slot, ahead)))
	}
	return due
}

// pollWithFiles is the scheduler's Poll, followed by the chunks that fit behind what that sent.
func (s *Sender) pollWithFiles(now forecast.Seconds, send func(wire.Datagram)) (next forecast.Seconds) {
	f := &s.files
	if f.to == 0 {
		return s.out.Poll(now, send)
	}
	count := func(d wire.Datagram) {
		h, _ := wire.ParseHeader(d.Data)
		s.occupy(now, h.To, float64(len(d.Data)+wire.IPOverhead))
		send(d)
	}
	next = s.out.Poll(now, count)
	for left, slot := s.routed(f.to&f.well), f.last; left != 0; {
		if slot = (slot + 1) % wire.Places; !left.Has(slot) {
			continue
		}
		if due := s.chunkDue(now, slot); due > now {
			next, left = min(next, due), left&^flight.Only(slot)
		} else if !s.sendChunk(now, slot, count) {
			left &^= flight.Only(slot)
		}
	}
	return next
}

// sendChunk reports whether there was one.
func (s *Sender) sendChunk(now forecast.Seconds, slot wire.Slot, send func(wire.Datagram)) bool {
	const statusLag = 0.5 // several of the receiver's, so that a few may be lost
	p := s.out.Routes[slot][0]
	_, rate := s.widths(slot)
	chunk, cargo := s.Files[slot].Next(bulk.Chance{
		To: slot, Room: min(p.Room(), int(max(rate*chunkLasts, leastChunk))), Overdue: now - 2*p.Round() - statusLag,
	})
	if cargo != nil {
		s.out.Chunk(now, slot, chunk, cargo, send)
		s.files.last, s.files.trickleAt[slot] = slot, now+float64(len(chunk)+body.Overhead)/(trickleShare*rate)
	}
	return cargo != nil
}
