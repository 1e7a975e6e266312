package event

import (
	"fmt"
	"slices"

	"github.com/harborline/harborline/internal/protocol/report"
)

// A Track is a picture or a sound that a party sends beside its camera and microphone.
type Track struct {
	Name    string
	Content Content
}

// The names of the tracks that every party has.
const MicrophoneName, CameraName = "microphone", "camera"

// MaxTrackName is the longest name of a track, in bytes. A goodbye has room for six.
const MaxTrackName = 32

// CheckTrackName accepts a name that a party can give to a track.
func CheckTrackName(name string) error {
	switch {
	case name == MicrophoneName || name == CameraName:
		return fmt.Errorf("track %q: every party has that one already", name)
	case len(name) > MaxTrackName || report.CheckName("track", name) != nil:
		return fmt.Errorf("track %.40q: use 1 to %d letters, digits and - _ . @, with no dot first", name, MaxTrackName)
	}
	return nil
}

// Content says what a track holds, and so its Kind.
type Content string

// The contents of a track.
const (
	// Motion is a picture that must keep moving, as a camera's. Detail is one that must be sharp, as a screen.
	Motion Content = "motion"
	Detail Content = "detail"
	Speech Content = "speech"
	Music  Content = "music"
)

// Contents are in the order that packets number them.
var Contents = [...]Content{Motion, Detail, Speech, Music}

// Kind returns whether the content is sound or picture.
func (c Content) Kind() Kind {
	if c == Speech || c == Music {
		return Audio
	}
	return Video
}

// Check accepts one of the Contents.
func (c Content) Check() error {
	if !slices.Contains(Contents[:], c) {
		return fmt.Errorf("content %.20q: want one of %v", string(c), Contents)
	}
	return nil
}

// TrackChange says that a party has published a Track, or Closed it.
type TrackChange struct {
	Party string
	Track
	Closed bool
}

func (TrackChange) event() {}
