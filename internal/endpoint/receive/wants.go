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
	r.sources = s
	for id := range event.Streams {
		if id <= event.Camera || s.Tracks[id].Name != "" {
			r.excuse(r.open(id, 0), r.ourTime(now, id.Kind(), s.Pauses[id].Since))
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
	t.needKey, t.wantedAt = on && id.Kind() == event.Video, now+wantTakes // its decoder may be a new one
	if t.resuming = true; t.seconds == nil {
		t.seconds = newTrackSeconds(r.sources.Tracks[id].Content)
	}
	r.excuse(t, now)
}

// excuse leaves a track out of the score from a time on, or takes it in again, as its sender and the application have said.
func (r *Receiver) excuse(t *track, at time.Duration) {
	if t.seconds == nil {
		return
	}
	paused := r.sources.Pauses[t.id].On || !r.wants.Has(t.id)
	if !paused {
		at = max(at, t.wantedAt)
	}
	r.scoreOf(t).pause(t.id.Kind(), at, paused)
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
