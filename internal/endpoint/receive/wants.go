package receive

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
)

// wantTakes is what a score allows for a want to reach its sender.
const wantTakes = time.Second

// Tracks returns all that the sender has published.
func (r *Receiver) Tracks() *body.Tracks { return &r.sources.Tracks }

// Wants returns what the application wants of the sender.
func (r *Receiver) Wants() body.Wants { return r.wants }

// SetSources takes the sender's word on its tracks, and on which of them it has nothing to send in. Those seconds are not bad.
func (r *Receiver) SetSources(now time.Duration, s body.Sources) {
	r.noteOnsets(now, s.Pauses)
	r.sources = s
	for _, t := range r.tracks {
		if t.seconds != nil {
			r.excuse(now, t)
		}
	}
}

// Want starts or stops a track. Unless kbps is 0, a picture need be no better.
func (r *Receiver) Want(now time.Duration, id event.Stream, on bool, kbps uint16) {
	if id.Kind() == event.Video {
		r.wants.Kbps[id.Track()] = kbps
	}
	if on == r.wants.Has(id) {
		return
	}
	r.wants.Set(id, on)
	t := r.open(id, 0)
	t.resuming, t.needKey = true, on && id.Kind() == event.Video // its decoder may be a new one
	if t.seconds == nil {
		t.seconds = newTrackSeconds(r.sources.Tracks[id].Content)
		r.excuse(now, t)
	}
	if on {
		now += wantTakes
	}
	r.scoreOf(t).want(id.Kind(), now, on)
}

// ResetWants goes back to the microphone and the camera.
func (r *Receiver) ResetWants(now time.Duration) {
	for id := range event.Streams {
		r.Want(now, id, body.Wants{}.Has(id), 0)
	}
}

// excuse leaves a track out of its score, or takes it in again, as its sender has last said.
func (r *Receiver) excuse(now time.Duration, t *track) {
	kind, p := t.id.Kind(), r.sources.Pauses[t.id]
	r.scoreOf(t).pause(kind, r.ourTime(now, kind, p.Since), p.On)
}

// lose tells the application of a frame that will not play, unless it has never asked for that track.
func (r *Receiver) lose(t *track, number uint32, why string) {
	if t.resuming && why == event.Incomplete {
		why = event.Skipped
	}
	if t.seconds != nil {
		r.events(r.now, event.Lost{From: r.from, Kind: t.id.Kind(), Track: r.sources.Tracks[t.id].Name, Frame: number, Why: why})
	}
}

// Leads reports whether a video track is the first of those that are arriving.
func (r *Receiver) Leads(now time.Duration, track int) bool {
	for id := event.Camera; id.Track() < track && int(id) < len(r.tracks); id += event.Stream(event.Kinds) {
		if r.tracks[id].picture(now).Layers != (body.Picture{}).Layers {
			return false
		}
	}
	return true
}
