package send

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/plan"
	"github.com/harborline/harborline/internal/endpoint/share"
	"github.com/harborline/harborline/internal/endpoint/stream"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// This file is how a sender's pictures share one plan. The lead makes it, before each of its frames, for the sum of them all.

const (
	// A picture has a part of the plan for activeFor after it last asked for orders.
	activeFor = 150 * time.Millisecond
	// headersKbps is what the packets of one more moving picture add.
	headersKbps = 25
	// A detailed picture has trickleKbps even beside a camera at the floor, so that a still one goes on playing.
	trickleKbps = 20
	// A moving picture that had room within hadRoomFor of a failover resumes with the first.
	hadRoomFor = 2 * time.Second
	// A picture that is ahead of its part makes up for that over repayFrames, and skips frames when it is mostAhead of them ahead.
	repayFrames, mostAhead = 8, 5
	// roomWeight is that of one plan in a receiver's usual bitrate.
	roomWeight = 1.0 / 15
)

// A picture is one video track.
type picture struct {
	stream.Video
	priority share.Priority
	// activeUntil is 0 for one that is closed.
	activeUntil time.Duration
	// crowdedOut is who has no room for it, and roomUntil until when each counts as having lately had.
	roomUntil  [wire.Places]time.Duration
	crowdedOut flight.Set
	parts      [frame.MaxLayers]part
}

// A part is what the plan has for one layer of a picture.
type part struct {
	share.Meter
	to flight.Set
	// ordered is the bitrate of the frame that is being made, and cost what the plan allowed for that frame's reference.
	ordered, cost float64
}

// track returns the video track of a number.
func (s *Sender) track(number int) *picture {
	for n := len(s.videos); n <= number; n++ {
		s.videos = append(s.videos, &picture{Video: stream.Video{
			Receivers: &s.receivers, Out: &s.out, Track: n, KeyFramesOnly: s.KeyFramesOnly, Prompt: s.Prompt, Secondhand: s.Secondhand,
		}})
	}
	return s.videos[number]
}

// Open starts a track other than the microphone and the camera, or starts it again.
func (s *Sender) Open(now time.Duration, id event.Stream, t event.Track, priority share.Priority) {
	s.sources.declare(now, id, false)
	if s.sources.tracks[id] = (body.Track{Track: t}); id.Kind() == event.Video {
		v := s.track(id.Track())
		v.Detail, v.priority, v.parts = t.Content == event.Detail, priority, [frame.MaxLayers]part{}
		v.Restart()
	}
}

// Close ends a track that was opened.
func (s *Sender) Close(now time.Duration, id event.Stream) {
	s.sources.declare(now, id, true)
	if s.sources.tracks[id].Closed = true; id.Kind() == event.Video {
		v := s.track(id.Track())
		v.activeUntil = 0
		v.Close()
	}
}

// Tracks returns all that have been opened.
func (s *Sender) Tracks() *body.Tracks { return &s.sources.tracks }

// SetWants takes what a receiver asks for.
func (s *Sender) SetWants(slot wire.Slot, w body.Wants) {
	s.receivers.Wants[slot], s.out.Limits[slot].Rate = w, 125*float64(w.Limit)
}

// rank lists the active pictures that anyone wants: those that move first, and then by priority.
func (s *Sender) rank(now time.Duration) {
	s.ranked = s.ranked[:0]
	for _, v := range s.videos {
		if now < v.activeUntil && v.Wanting()&s.party != 0 {
			s.ranked = append(s.ranked, v)
		}
	}
	slices.SortStableFunc(s.ranked, func(a, b *picture) int { return cmp.Compare(b.urgency(), a.urgency()) })
}

func (v *picture) urgency() float64 {
	if v.Detail {
		return -1 / v.priority.Weight()
	}
	return v.priority.Weight()
}

// seenBy returns the first picture that a receiver wants, or the camera.
func (s *Sender) seenBy(slot wire.Slot) *picture {
	for _, v := range s.ranked {
		if v.Wanting().Has(slot) {
			return v
		}
	}
	return s.videos[0]
}

// recent is the bitrate of all the pictures that a receiver has lately been sent.
func (s *Sender) recent(slot wire.Slot) (kbps float64) {
	first := s.seenBy(slot)
	for _, v := range s.videos {
		switch {
		case v != first && !slices.Contains(s.ranked, v):
		case v.Detail: // a slide counts there when it is written, and not as it leaves
			kbps += min(v.Recent[slot], v.parts[s.planner.To[slot].Layer].Kbps)
		default:
			kbps += v.Recent[slot]
		}
	}
	return kbps
}

// cost is the planner's Cost. Only the lead's reference is allowed for: the others shrink a frame that has a dearer one.
func (s *Sender) cost(layer int, to flight.Set) float64 {
	if to &= s.lead.Wanting(); to == 0 || s.lead.Detail {
		return 1
	}
	return s.lead.Cost(s.now.Seconds(), layer, to)
}

// ordered is what the lead's encoder has been told, scaled up to the sum of all the pictures.
func (s *Sender) ordered(layer int) plan.Ordered {
	if s.lead.Detail {
		return plan.Ordered{}
	}
	o, scale := s.lead.Ordered(layer), 1.0
	if kbps := s.lead.parts[layer].Kbps; kbps > 0 {
		scale = s.divided[layer] / kbps
	}
	o.Next, o.Last = o.Next*scale, o.Last*scale
	return o
}

// resumes reports whether a moving picture is coming back to a receiver after a failover.
func (s *Sender) resumes(v *picture, slot wire.Slot) bool {
	return s.situation.Receivers[slot].Resuming && s.now < v.roomUntil[slot]
}

// resumeAll lets a receiver that is held back after a failover have the floor for each picture that it had, and not only for the first.
func (s *Sender) resumeAll() {
	for slot := range s.situation.Audience.All {
		r, pictures := &s.situation.Receivers[slot], 0.0
		for _, v := range s.ranked {
			if s.resumes(v, slot) {
				pictures++
			}
		}
		if pictures > 1 && r.Most > 0 {
			r.Most = max(r.Most, pictures*(frame.MinKbps+headersKbps))
			s.situation.Prepare()
		}
	}
}

// makeRoom pauses, for each receiver, the moving pictures that its usual bitrate cannot hold beside the first.
func (s *Sender) makeRoom() {
	for slot := range s.situation.Audience.All {
		room, moving := &s.room[slot], 0
		*room += roomWeight * (s.planner.Kbps[s.planner.To[slot].Layer] - *room)
		for _, v := range s.ranked {
			if v.Detail || !v.Wanting().Has(slot) {
				continue
			}
			if moving++; moving > 1 && s.resumes(v, slot) {
				*room = max(*room, float64(moving*(share.ResumeKbps+1)))
			}
			fits := share.Fits(*room, moving, v.crowdedOut.Has(slot))
			if v.crowdedOut |= flight.Only(slot); fits {
				v.crowdedOut, v.roomUntil[slot] = v.crowdedOut&^flight.Only(slot), s.now+hadRoomFor
			}
		}
	}
}

// divide gives each picture its part of a layer's bitrate, for those of its receivers who want it.
func (s *Sender) divide(now time.Duration, layer int, kbps float64) {
	var (
		claims  = make([]share.Claim, 0, event.Tracks)
		sharing = make([]*picture, 0, event.Tracks)
	)
	to, inVain := s.audience(layer)
	s.divided[layer] = kbps
	left := kbps - s.audio.Extra()
	for _, v := range s.videos {
		p := &v.parts[layer]
		p.Advance(now.Seconds())
		p.Kbps, p.to = 0, 0
	}
	for _, v := range s.ranked {
		p := &v.parts[layer]
		if kbps == 0 || inVain && v != s.lead {
			continue
		}
		if p.to = to & v.Wanting() &^ v.crowdedOut; p.to == 0 {
			continue
		}
		if len(sharing) > 0 && !v.Detail {
			left -= headersKbps
		}
		claim := share.Claim{Weight: v.priority.Weight(), Most: s.enough(v, p.to)}
		if !v.Backlog(layer) {
			claim.Most = min(claim.Most, p.Demand())
		}
		sharing, claims = append(sharing, v), append(claims, claim)
	}
	// Each is offered what it would get if it used all of that, so that one which has had little to say can start again at once.
	for i, v := range sharing {
		p, claim := &v.parts[layer], claims[i]
		claims[i].Most = s.enough(v, p.to)
		if p.Kbps = share.Part(left, claims, i); i == 0 {
			p.Kbps = max(p.Kbps, frame.MinKbps)
		} else {
			p.Kbps, p.cost = max(min(p.Kbps, left-min(claims[0].Most, frame.MinKbps)), 0), s.cost(layer, to)
		}
		if claims[i] = claim; v.Detail {
			p.Kbps = max(p.Kbps, trickleKbps)
		}
	}
}

// enough is the most that any of some receivers has use for.
func (s *Sender) enough(v *picture, to flight.Set) float64 {
	kbps := float64(frame.MinKbps)
	for slot := range to.All {
		kbps = max(kbps, cmp.Or(float64(s.receivers.Wants[slot].Kbps[v.Track]), math.Inf(1)))
	}
	return kbps
}

// bitrate is what to order for a layer of a picture, or 0 for no frame.
func (s *Sender) bitrate(now time.Duration, v *picture, layer int) float64 {
	p := &v.parts[layer]
	if now < s.short.thinnedUntil { // not even a frame in vain
		return 0
	}
	if p.Kbps == 0 || v.Paused(now.Seconds(), layer, p.to) || v.Backlog(layer) {
		return 0
	}
	if v == s.lead && !v.Detail { // the plan has just weighed this very frame
		return p.Kbps
	}
	p.Advance(now.Seconds())
	ahead := max(p.Ahead(), 0) / 125 / plan.Interval
	if ahead > mostAhead*max(p.Kbps, frame.MinKbps) {
		return 0
	}
	kbps := p.Kbps - ahead/repayFrames
	if !v.Detail {
		kbps *= min(max(p.cost, 1)/v.Cost(now.Seconds(), layer, p.to), 1)
	}
	return max(kbps, frame.MinKbps)
}

// charge holds a picture's frames against its parts.
func (v *picture) charge(encodings []frame.Encoding, lead bool) {
	var made [frame.MaxLayers]float64
	for _, e := range encodings {
		if e.Layer >= 0 && e.Layer < frame.MaxLayers {
			made[e.Layer] = float64(len(e.Data))
		}
	}
	for layer := range v.parts {
		p := &v.parts[layer]
		if p.ordered > 0 {
			p.Filled(made[layer] / (p.ordered * 125 * plan.Interval))
		}
		if lead && !v.Detail { // the plan has allowed for any more
			made[layer] = min(made[layer], p.ordered*125*plan.Interval)
		}
		if p.ordered = 0; !v.Backlog(layer) {
			p.Spend(made[layer])
		}
	}
}

// feed sends as much of each slide as its picture's part has room for.
func (s *Sender) feed(now time.Duration) {
	for _, v := range s.ranked {
		for layer := 0; v.Detail && layer < frame.MaxLayers; layer++ {
			p := &v.parts[layer]
			for p.Advance(now.Seconds()); p.Ahead() < 0 && v.Backlog(layer); {
				p.Spend(v.Feed(now.Seconds(), layer))
			}
		}
	}
}

// redivide follows a plan that was made between frames.
func (s *Sender) redivide(now time.Duration) {
	if len(s.videos) == 1 {
		return
	}
	s.rank(now)
	for layer, kbps := range s.planner.Kbps {
		s.divide(now, layer, kbps)
	}
}
