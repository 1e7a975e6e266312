package body

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
)

// A Pause says that Since a time a sender has had nothing of one kind to send, or has had something again.
type Pause struct {
	On    bool
	Since time.Duration
}

// Pauses are those of the microphone and the camera.
type Pauses [event.Kinds]Pause

// Append appends the pauses.
func (p Pauses) Append(b []byte) []byte {
	audio, video := p[event.Audio], p[event.Video]
	return appendTime(appendTime(append(b, flags(audio.On, video.On)), audio.Since, time.Millisecond), video.Since, time.Millisecond)
}

// ParsePauses reads pauses.
func ParsePauses(b []byte) (Pauses, error) {
	r := reader{rest: b}
	on := r.byte()
	p := Pauses{event.Audio: {on&1 != 0, r.time(time.Millisecond)}, event.Video: {on&2 != 0, r.time(time.Millisecond)}}
	return p, r.err()
}
