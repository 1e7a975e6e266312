package send

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/plan"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// This file is how the picture gives way to sound, whatever has run short. See journal/sound-first.md.

// soundApart keeps thin sound away from any picture. Sound is the first to have its room back, which also tries the link.
const soundApart = 520 * time.Millisecond

// A party counts as muted once it has had no sound for mutedAfter, so that a cough brings no picture back.
const mutedAfter = 3 * time.Second

// A queue of hurtingQueue is in the sound's way. A jam on the way back holds up news that is heldNews later than usual.
// A window makes a deepQueue on any link that is clearly thin, and even heavy jitter does not pass for one.
const hurtingQueue, heldNews, deepQueue = 0.1, 0.2, 0.19

// shortages are what keeps pictures from any receiver, and what that has meant for the sound.
type shortages struct {
	// held is as Hold was last told.
	held event.Shortage
	// sound is for all whose path is thin, since one upload may serve them. It is zero if there are none.
	sound plan.Sound
	// No picture is made until thinnedUntil, and no sound thinned until picturedUntil.
	thinnedUntil, picturedUntil time.Duration
	// The party counts as muted from mutedAt.
	mutedAt time.Duration
}

// Hold pauses every picture for a reason of the caller's, until it is called with none.
func (s *Sender) Hold(why event.Shortage) { s.short.held = why }

// Shortage says why a receiver is sent no picture, or is zero. It is not known of one that there is no path to.
func (s *Sender) Shortage(slot wire.Slot) (_ event.Shortage, known bool) {
	return s.peers[slot].shortage, s.situation.Audience.Has(slot)
}

// followShortages takes new forecasts.
func (s *Sender) followShortages(now time.Duration) {
	s.situation.Paused, s.short.sound = 0, plan.Sound{}
	for slot := range s.situation.Audience.All {
		p, why := &s.peers[slot], s.short.held
		s.followThinness(now.Seconds(), slot)
		paused := p.thin.paused()
		if paused {
			sound := p.thin.sound(now.Seconds())
			s.short.sound = plan.Sound{Kbps: min(cmp.Or(s.short.sound.Kbps, sound.Kbps), sound.Kbps), Frames: max(s.short.sound.Frames, sound.Frames)}
			// Slides have no floor. Unless a picture moves beside them, they go on in the room that sound leaves.
			paused = !p.thin.carriesSlides(now.Seconds()) || !s.seenBy(slot).Detail
		}
		if paused && p.thin.tooThin() {
			why = cmp.Or(why, event.ThinLink)
		}
		if paused = paused || s.out.Windows[slot].Full(); why != "" || paused || now < s.short.thinnedUntil {
			s.situation.Paused |= flight.Only(slot)
		}
		p.shortage = why
	}
}

func (s *Sender) followThinness(now forecast.Seconds, slot wire.Slot) {
	p, path := &s.peers[slot], s.peers[slot].usable[s.planner.To[slot].Path]
	if p.thin.began == 0 {
		if p.thin.began = now; s.Window {
			p.thin.open(now, guessedFor+4*max(path.Length, path.Delay.Seconds()))
			s.out.Windows[slot].Bytes = firstWindow
		}
	}
	// A slide, or a huge key frame, is meant to take its time. A pause would throw away all that has crossed of it.
	if p.thin.thinSince > 0 && slices.ContainsFunc(s.videos, func(v *picture) bool { return v.Bulky(slot) }) {
		p.thin.thinSince = now
	}
	r, opened := s.read(now, slot, path), p.thin.opens()
	s.followOpening(now, slot, &r)
	if p.thin.follow(now, r); opened && !p.thin.opens() {
		s.endOpening(slot)
	}
}

func (s *Sender) read(now forecast.Seconds, slot wire.Slot, p *flight.Path) reading {
	up, down := p.Legs()
	// In a group, a receiver's own link carries the others' sound too.
	onlyOurs := s.party.Len() == 1 || up != nil && width(down) >= resumeFrom
	up = cmp.Or(up, down)
	r := reading{last: min(up.Last, down.Last), level: min(width(up), width(down)), usual: min(up.Usual, down.Usual), heard: p.HeardOf()}
	if r.jammed = s.log.Jammed(now, slot) && down.Age > down.Promptest+heldNews; r.jammed {
		back := s.log.Back(now, slot)
		r.thinBack = back.Fall == 1 && back.To < pauseUnder
	}
	r.shared = !onlyOurs
	r.muted = onlyOurs && now >= s.short.mutedAt.Seconds()
	policed := max(up.Policer, down.Policer) > 0 && r.level < pauseUnder
	r.hurts = p.Queued() > hurtingQueue || policed || r.jammed
	r.backlog = p.Queued() > plan.Deadline-p.Transit
	r.deep = p.Queued() > deepQueue
	r.queued = p.Queued() > hurtingQueue/2
	return r
}

// bundle is how many ticks of sound share a packet to a receiver. On a long path there is time for fewer.
func (s *Sender) bundle(slot wire.Slot, by *flight.Path) int {
	frames := 1
	if s.peers[slot].thin.paused() {
		frames = s.short.sound.Frames
	}
	if s.Thin(slot) && s.party.Len() > 1 { // the sound may not be thinned, and the others' takes the same link
		frames = plan.SoundFor(leastRoom).Frames
	}
	if s.squeezed(slot) || s.peers[slot].thin.stage == opening && s.out.Windows[slot].Full() {
		frames = max(frames, squeezedBundle)
	}
	return min(frames, 1+int((plan.Deadline-by.Transit)/2/plan.AudioInterval))
}

// AudioOrder says how to encode the microphone's next frame. There is one encoding for everybody, so it is thinned only if nobody has room for more.
func (s *Sender) AudioOrder(now time.Duration) frame.AudioOrder {
	if now < s.short.picturedUntil {
		return frame.AudioOrder{}
	}
	for slot := range s.situation.Audience.All {
		if !s.peers[slot].thin.paused() {
			return frame.AudioOrder{}
		}
	}
	if kbps := s.short.sound.Kbps; kbps > 0 && kbps < plan.FullSoundKbps {
		s.short.thinnedUntil = now + soundApart
	}
	return frame.AudioOrder{Kbps: s.short.sound.Kbps}
}

// A thin path gets a train of thinTrain bytes, which take at most thinProbeShare of it. As it widens they come oftener.
const thinTrain, thinProbeShare = 360, 0.08

// probeThin looks for a thin path's return.
func (s *Sender) probeThin(at forecast.Seconds, slot wire.Slot, p *flight.Path) {
	const onTheWire = thinTrain + 3*body.Overhead
	switch to := &s.peers[slot]; to.thin.stage {
	case thin:
		hoped, clear := min(max(p.Level(), p.Rate()), resumeFrom), p.Queued() < hurtingQueue/2 && at-to.thin.hurtAt > hurtingQueue
		if resting := at < to.thin.since+to.thin.wait; !resting && clear && at-p.TrainAt >= onTheWire/(thinProbeShare*hoped) {
			s.train(at, slot, p, thinTrain)
		}
	case burst:
		if p.TrainAt < to.thin.since {
			s.train(at, slot, p, to.thin.burstBytes()-3*body.Overhead)
		}
	case tried:
		spare := to.thin.trial(at) - plan.ControlRate
		if at < s.short.mutedAt.Seconds() {
			spare -= s.short.sound.Rate()
		}
		if spare > 0 && at >= to.paddedUntil {
			to.paddedUntil = max(to.paddedUntil, at-plan.Interval) + onTheWire/spare
			s.pad(at, slot, p, onTheWire-body.Overhead)
		}
	}
}

// Thin reports that a receiver's path has, or may have, room only for sound, and is to be spared all else.
func (s *Sender) Thin(slot wire.Slot) bool { return s.Window && s.peers[slot].thin.paused() }

// Crowded reports that such a path has a queue, or that there is no news of it.
func (s *Sender) Crowded(slot wire.Slot) bool {
	t := &s.peers[slot].thin
	return s.Thin(slot) && (t.stage == doubted || t.hurt(s.now.Seconds()))
}

// NeedsBeat returns those of some lanes that should get a bare sign of life by a path. On a thin one, sound that has lately gone serves.
func (s *Sender) NeedsBeat(now time.Duration, by route.Path, to wire.Mask) wire.Mask {
	const lately = 0.15 // more than lies between the fullest packets of sound, and far less than a peer waits on such a path
	for slot := range s.situation.Audience.All {
		routes := s.out.Routes[slot]
		if s.Thin(slot) && slices.ContainsFunc(routes, func(p *flight.Path) bool { return p.Path == by && now.Seconds()-p.SentAt < lately }) {
			to &^= slot.Lanes()
		}
	}
	return to
}
