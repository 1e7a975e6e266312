package body

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
)

// firstNamed is the first stream after the microphone and the camera.
const firstNamed = event.Camera + 1

// Tracks are all that a stay has ever published, by event.Stream. The microphone's and the camera's places are empty.
type Tracks [event.Streams]Track

// A Track has a name, unless its stream was never used.
type Track struct {
	event.Track
	Closed bool
}

// Open reports whether the track is published.
func (t Track) Open() bool { return t.Name != "" && !t.Closed }

// Find returns the stream that has a name.
func (all *Tracks) Find(name string) (_ event.Stream, found bool) {
	names := all.Names()
	names[event.Microphone], names[event.Camera] = event.MicrophoneName, event.CameraName
	i := slices.Index(names[:], name)
	return event.Stream(i), i >= 0 && name != ""
}

// Names returns the tracks' names.
func (all *Tracks) Names() (names Names) {
	for id, t := range all {
		names[id] = t.Name
	}
	return names
}

// Follows reports whether a stay can have these tracks after it had those: each keeps its name and content.
func (all *Tracks) Follows(before *Tracks) bool {
	return slices.EqualFunc(all[:], before[:], func(is, was Track) bool { return was.Name == "" || is.Track == was.Track })
}

// Names are those of a stay's Tracks.
type Names [event.Streams]string

// name reads a stream's name, which may be empty, into names.
func (r *reader) name(names *Names, id event.Stream) {
	name := string(r.take(int(r.upTo(event.MaxTrackName))))
	if name != "" && (event.CheckTrackName(name) != nil || slices.Contains(names[:], name)) {
		r.bad = true
	}
	names[id] = name
}

// Sources say what a party has to send.
type Sources struct {
	Pauses Pauses
	Tracks Tracks
}

// Give reports whether any stream of a kind is both wanted and not paused.
func (s *Sources) Give(kind event.Kind, w Wants) bool {
	for track := range event.Tracks {
		id := event.StreamOf(kind, track)
		if exists := track == 0 || s.Tracks[id].Open(); exists && w.Has(id) && !s.Pauses[id].On {
			return true
		}
	}
	return false
}

// A Pause says that Since a time a sender has had nothing to send in a stream, or has had something again.
type Pause struct {
	On    bool
	Since time.Duration
}

// Pauses are by event.Stream.
type Pauses [event.Streams]Pause

// Append appends the sources.
func (s *Sources) Append(b []byte) []byte {
	audio, video := s.Pauses[event.Microphone], s.Pauses[event.Camera]
	b = appendTime(appendTime(append(b, flags(audio.On, video.On)), audio.Since, time.Millisecond), video.Since, time.Millisecond)
	for id, t := range s.Tracks {
		if p := s.Pauses[id]; t.Name != "" {
			b = append(b, flags(p.On, t.Closed)|byte(slices.Index(event.Contents[:], t.Content))<<2|byte(event.Stream(id).Track())<<4)
			b = appendBytes(appendTime(b, p.Since, time.Millisecond), []byte(t.Name))
		}
	}
	return b
}

// ParseSources reads sources.
func ParseSources(b []byte) (s Sources, _ error) {
	r := reader{rest: b}
	on := r.byte()
	s.Pauses = Pauses{event.Microphone: {on&1 != 0, r.time(time.Millisecond)}, event.Camera: {on&2 != 0, r.time(time.Millisecond)}}
	var names Names
	for len(r.rest) > 0 && !r.bad {
		is := r.byte()
		content := event.Contents[is>>2&3]
		id := event.StreamOf(content.Kind(), int(is>>4&3))
		r.bad = id < firstNamed || names[id] != ""
		s.Pauses[id] = Pause{is&1 != 0, r.time(time.Millisecond)}
		r.name(&names, id)
		s.Tracks[id], r.bad = Track{event.Track{Name: names[id], Content: content}, is&2 != 0}, r.bad || names[id] == ""
	}
	return s, r.err()
}

// Wants are what a receiver asks of one sender. The zero value is its microphone and its camera, with no limit.
type Wants struct {
	// changed has a bit for each stream that differs from that.
	changed byte
	// Kbps, unless it is 0, is the most that each video track need have.
	Kbps [event.Tracks]uint16
	// Limit, unless it is 0, is the most kbit/s of all the sender's packets.
	Limit uint16
}

// MaxLimit is far more than any party sends.
const MaxLimit = 50_000

// Has reports whether a stream is wanted.
func (w Wants) Has(id event.Stream) bool { return (w.changed>>id&1 != 0) != (id < firstNamed) }

// Set says whether a stream is wanted.
func (w *Wants) Set(id event.Stream, on bool) {
	if w.Has(id) != on {
		w.changed ^= 1 << id
	}
}

// Append appends the wants.
func (w Wants) Append(b []byte) []byte {
	b = append(b, w.changed)
	for _, kbps := range w.Kbps {
		b = appendNumber(b, int(kbps))
	}
	return appendNumber(b, int(w.Limit))
}

// ParseWants reads wants.
func ParseWants(b []byte) (Wants, error) {
	r := reader{rest: b}
	w := Wants{changed: r.byte()}
	for i := range w.Kbps {
		w.Kbps[i] = uint16(r.upTo(frame.MaxKbps))
	}
	w.Limit = uint16(r.upTo(MaxLimit))
	return w, r.err()
}
