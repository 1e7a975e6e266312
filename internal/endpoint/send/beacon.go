package send

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/plan"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/wire"
)

// A beacon is the smallest frame there is, leaning on nothing that may have been lost. It is sent whatever
// the plan says, and by every way that might work, when nothing tells us where a peer is. See journal/beacons.md.

const (
	// Beacons have four chances within the 1.5 s that a failover may take, or two where each is a key frame.
	beaconEvery, keyBeaconEvery = 300 * time.Millisecond, 600 * time.Millisecond
	// A peer is unheard once it has been silent for unheardAfter, or its media comes jammedBy late.
	unheardAfter, jammedBy = 400 * time.Millisecond, 500 * time.Millisecond
	// One silent peer among others that are heard is looked for until searchFor. It has probably gone by then.
	searchFor = 2 * time.Second
	// consent is for how long anything is sent to a peer that says nothing, as in RFC 7675.
	consent = 30 * time.Second
)

var beaconChoice = plan.Choice{Kbps: frame.MinKbps, Why: "beacon"}

// beacons are a sender's, so that one frame and one upload can serve several peers.
type beacons struct {
	at    time.Duration
	turns int
}

// A beacon is how one peer stands.
type beacon struct {
	// due says that the next frame is one, and owed that it has yet to come from the encoder and be spread.
	due, owed bool
}

func (p *peer) unheard(now time.Duration) bool {
	return (now-p.heard > unheardAfter || p.jam.Age > jammedBy) && now-p.heard < consent
}

// planBeacons decides who gets the next frame as a beacon. A sender that hears nobody
// would not hear its relay die either, so it takes seats where the others would go.
func (s *Sender) planBeacons(now time.Duration, audience []*peer) {
	deaf := !slices.ContainsFunc(audience, func(p *peer) bool { return !p.unheard(now) })
	due := now-s.beacons.at >= beaconEvery && (!s.KeyFramesOnly || now-s.beacons.at >= keyBeaconEvery)
	for _, p := range audience {
		relayed, silent := p.active.Relay != "", now-p.heard
		if deaf && relayed {
			s.Network.Insure(now)
		}
		lost := relayed && (deaf || silent > unheardAfter && silent < searchFor && !s.thin)
		if p.beacon.due = due && lost; p.beacon.due {
			s.beacons.at, p.beacon.owed = now, true
		}
	}
}

// An errand is one upload, and the lanes that it is for.
type errand struct {
	by route.Path
	to wire.Mask
}

// spread copies a beacon, with the newest audio, onto the other paths that its peers may be at.
// No forecast hears of the copies. If one makes the frame usable, a report will say so.
func (s *Sender) spread(now time.Duration, l *layer, f *sentFrame) {
	errands := s.detours(f)
	if s.thin && len(errands) > 0 { // there is room for one copy at most, so the paths take turns
		s.beacons.turns++
		errands = errands[s.beacons.turns%len(errands):][:1]
	}
	for _, e := range errands {
		if n := len(s.audio.sounds); n > 0 {
			s.Network.Send(now, e.by, e.to, s.audio.sounds[n-1].chunk)
		}
		for i := range f.symbols {
			tail := l.source(f, i, 0).tail
			s.Network.Send(now, e.by, e.to, tail.AppendTail(s.pacer.body[:0]))
		}
	}
}

// detours lists the uploads that take a frame to the peers that are owed a beacon, if it will do for one.
func (s *Sender) detours(f *sentFrame) (errands []errand) {
	for _, p := range s.peers {
		if !p.beacon.owed || !f.to.has(p.slot) || !f.key && (f.parent == nil || f.parent.state[p.slot] != usable) {
			continue
		}
		if p.beacon.owed = false; s.thin && p.outlook.QueueAtBest > stallQueue {
			continue
		}
		for _, by := range s.Network.Detours(s.carrier(p).Path) {
			if second := s.second(p); second != nil && second.Path == by {
				continue
			}
			i := slices.IndexFunc(errands, func(e errand) bool { return by.Relay != "" && e.by.Relay == by.Relay && e.by.Near == by.Near })
			if i < 0 {
				i, errands = len(errands), append(errands, errand{by: by})
			}
			errands[i].to |= by.Far.Lane.Mask()
		}
	}
	return errands
}
