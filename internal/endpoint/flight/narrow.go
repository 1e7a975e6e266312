package flight

import (
	"math"
	"slices"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// A path is narrow once it has for narrowFor lost all that is larger than the largest that it passed, which is narrowRun packets at least,
	// and has passed narrowPassed others and lost few. A full queue lets a large packet in as it drains, and a policer as it fills.
	narrowFor, narrowRun, narrowPassed = 0.7, 20, 10
	// To be wrong about the size of its packets costs only some headers, so that is changed on half of the evidence.
	fitsSooner = 2
	// They are never cut to less than leastFits bytes. Each try at a larger size is fitsStep times the last that passed.
	leastFits, fitsStep = 300, 1.3
	// Larger packets than usual are tried once a picture has wideKbps, which is three packets a frame, and again after widenAgain.
	wideKbps, widenAgain = 700, 0.5
	// Fates are remembered for siftsFor, and looked through every siftEvery at most.
	siftsFor, siftEvery = 1.5, 0.1
)

// A sieve is the fates of a path's last packets, by when they were sent. It shows a path that passes only small ones, as one with too low an MTU does.
type sieve struct {
	fates []fate
	// lost says that one has been since they were last looked through, at lookedAt.
	lost     bool
	lookedAt Seconds
	// wide says that the largest packet has passed. Until then one is tried at widenAt, as so many have been.
	wide    bool
	widenAt Seconds
	widened int
}

type fate struct {
	sent    Seconds
	bytes   float64
	arrived bool
}

// sift takes a peer's word of a packet.
func (p *Packet) sift(slot wire.Slot, arrived bool) {
	path := p.to(slot)
	if path == nil {
		return
	}
	if path.TLS {
		path.countStraggler(!arrived)
		return
	}
	s, i := &path.sieve, len(path.sieve.fates)
	for i > 0 && s.fates[i-1].sent > p.Sent {
		i--
	}
	s.fates, s.lost = slices.Insert(s.fates, i, fate{p.Sent, p.Bytes, arrived}), s.lost || !arrived
	for p.Sent-s.fates[0].sent > siftsFor {
		s.fates = s.fates[1:]
	}
	if p.Bytes >= WideProbe+body.Overhead && p.Sent > path.cutAt && len(p.paths) == 1 {
		s.wide = s.wide || arrived
	}
	if outgrown := arrived && path.Fits > 0 && p.Bytes > path.Fits; outgrown && p.Sent > path.cutAt && len(p.paths) == 1 {
		if path.Fits = p.Bytes; p.Bytes >= body.MaxPiece+body.Overhead {
			path.Fits = 0
		}
	}
}

// A run is what became of the packets since the last to arrive that was larger than fits.
type run struct {
	// fails is the smallest that was larger, and span for how long those were sent.
	fits, fails                  float64
	span                         Seconds
	largeLost, smallLost, passed int
}

// shows reports whether the run has a part of the evidence for a narrow path.
func (r run) shows(part int) bool {
	smallPass := r.passed*part >= narrowPassed && r.passed > 4*r.smallLost
	return r.span*float64(part) >= narrowFor && r.largeLost*part >= narrowRun && smallPass
}

// longest returns the run that reaches furthest back, of those that show half of the evidence.
func (s *sieve) longest() (best run) {
	fits := 0.0
	for i := len(s.fates) - 1; i >= -1; i-- {
		if i >= 0 && (!s.fates[i].arrived || s.fates[i].bytes <= fits) {
			continue
		}
		r, first := run{fits: fits, fails: math.Inf(1)}, 0.0
		for _, f := range s.fates[i+1:] {
			switch {
			case f.arrived:
				r.passed++
			case f.bytes <= fits:
				r.smallLost++
			default:
				if r.largeLost++; r.largeLost == 1 {
					first = f.sent
				}
				r.fails, r.span = min(r.fails, f.bytes), f.sent-first
			}
		}
		if r.shows(fitsSooner) {
			best = r
		}
		if i >= 0 {
			fits = s.fates[i].bytes
		}
	}
	return best
}

// Sift weighs the last report, and may lower Fits. It reports, once for each time that it is shown, that the path goes on dropping what is sent.
func (p *Path) Sift(now Seconds) (narrow bool) {
	if !p.sieve.lost || now-p.sieve.lookedAt < siftEvery {
		return false
	}
	p.sieve.lost, p.sieve.lookedAt = false, now
	r := p.sieve.longest()
	fits := max(r.fits, leastFits)
	if narrower := p.Fits == 0 || r.fails <= p.Fits && fits < p.Fits; narrower && r.largeLost > 0 {
		p.Fits, p.cutAt, p.sieve.wide = fits, now, false
	}
	if narrow = r.shows(1) && r.fails <= p.Fits; narrow {
		p.sieve.fates = p.sieve.fates[:0]
	}
	return narrow
}

// Room is the most that a packet's body may hold.
func (p *Path) Room() int {
	switch {
	case p.Fits > 0:
		return int(p.Fits) - body.Overhead - p.reserved
	case p.sieve.wide:
		return body.Max + body.Wider - p.reserved
	}
	return body.Max - p.reserved
}

// Reserve takes so many bytes from the Room of every path, for the tags of more receivers than body.Max allows for.
func (l *Log) Reserve(bytes int) {
	l.reserved = bytes
	for i := range l.peers {
		for _, p := range l.peers[i].paths {
			p.reserved = bytes
		}
	}
}

// WideProbe is the padding that fills the largest body.
const WideProbe = body.Max + body.Wider - 3

// Widen reports whether to try the largest packet now, under a picture of this bitrate. Each try waits twice as long as the last.
func (p *Path) Widen(now Seconds, kbps float64) bool {
	s := &p.sieve
	if !wire.MayWiden || p.TLS || p.Room() != body.Max {
		return false
	}
	if kbps < wideKbps || now < s.widenAt {
		return false
	}
	s.widenAt, s.widened = now+math.Ldexp(widenAgain, s.widened), s.widened+1
	return true
}

// NextRoom is the size of body to try, while there is less room than usual.
func (p *Path) NextRoom() int { return min(int(fitsStep*p.Fits)-body.Overhead, body.MaxPiece) }
