package harborline

import (
	"cmp"
	"fmt"
	"time"

	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/share"
)

var (
	// ErrTooManyTracks is wrapped by the error of [Call.Publish] for a fourth name of one [Kind].
	ErrTooManyTracks = endpoint.ErrTooManyTracks
	// ErrTrackClosed is returned by the Write methods of a [Track] after its Close.
	ErrTrackClosed = driver.ErrTrackClosed
	// ErrForbiddenTrack is wrapped by the error of publishing or writing a track that the token does not allow.
	ErrForbiddenTrack = endpoint.ErrForbiddenTrack
	// ErrNoTrack is wrapped by the error of [Call.Want] if the party is not in the call, or has never published that track.
	ErrNoTrack = endpoint.ErrNoTrack
)

// Camera and Microphone name, for [Call.Want], the two tracks that every party has.
const Camera, Microphone = event.CameraName, event.MicrophoneName

// Content says what a track holds, and so its [Kind].
type Content = event.Content

// The contents of a track.
const (
	// Motion is a picture that must keep moving, as a camera's. A second one pauses where there is under 270 kbit/s for both.
	Motion = event.Motion
	// Detail is a picture that must be sharp, as a screen. A frame that is far over its order leaves at the track's share of the link,
	// and the track has no orders meanwhile. If that makes it late, the next frame shows it. So encode a still picture again, at least twice a second.
	Detail = event.Detail
	// Speech and Music are sounds. They are sent alike: the name tells receivers what to expect.
	Speech = event.Speech
	Music  = event.Music
)

// A Priority gives a picture half the camera's bitrate, the same, or twice as much. What one picture does not use goes to the others.
type Priority = share.Priority

// The priorities. Where only one moving picture fits, it is that of the highest, or else the camera.
const (
	Low    = share.Low
	Normal = share.Normal
	High   = share.High
)

// TrackOptions describe a track. The zero value is a second camera.
type TrackOptions struct {
	Content  Content
	Priority Priority
}

// TrackInfo is the Name and the [Content] of another party's track.
type TrackInfo = event.Track

// TrackChange says that a Party has published a track, or Closed it. Nothing of it comes until [Call.Want] asks.
// A party's tracks end with its stay, with no event of their own.
type TrackChange = event.TrackChange

// A Want says whether a track is On. Unless Kbps is 0, a picture need be no better, though it may be if another party wants more.
type Want = endpoint.Want

// A Track is a picture or a sound that this party sends beside its camera and microphone. It is safe for concurrent use.
type Track struct {
	info  TrackInfo
	track driver.Track
}

// Publish starts a track, and tells the other parties. Its name has at most 32 letters, digits and - _ . @.
// A party can name three pictures and three sounds in a call. A name that was closed can be published again, with the same Content.
func (c *Call) Publish(name string, o TrackOptions) (*Track, error) {
	info := TrackInfo{Name: name, Content: cmp.Or(o.Content, Motion)}
	track, err := c.driver.Publish(info, o.Priority)
	if err != nil {
		return nil, err
	}
	return &Track{info, track}, nil
}

// MaySend reports whether the token allows a track of that name. One with [Call.NoPicture] allows only sounds.
func (c *Call) MaySend(track string) bool {
	return c.claims.Profile.Sends.Allow(track) && (track != Camera || !c.NoPicture())
}

// NoPicture reports whether the token is for an extra place, whose party may send sound and no picture.
func (c *Call) NoPicture() bool { return c.claims.Profile.NoPicture }

// Want asks a party for one of its tracks, or to stop sending it. At first only its [Camera] and [Microphone] are sent.
// A want holds until that party leaves, even if the track is closed and published again.
func (c *Call) Want(party, track string, w Want) error { return c.driver.Want(party, track, w) }

// AskForTrackKey is [Call.AskForKey] for any picture that is wanted.
func (c *Call) AskForTrackKey(from, track string) {
	c.driver.AskForTrackKey(from, cmp.Or(track, Camera))
}

// Orders is [Call.Orders] for this track. There are none while nobody wants it.
func (t *Track) Orders() []Order { return t.track.Orders() }

// WriteVideo is [Call.WriteVideo] for this track, whose calls are counted from 0 by themselves.
func (t *Track) WriteVideo(captured time.Time, encodings ...Encoding) error {
	if err := t.holds(Video); err != nil {
		return err
	}
	return writeVideo(t.track.WriteVideo, captured, encodings)
}

// WriteAudio is [Call.WriteAudio] for this track.
func (t *Track) WriteAudio(captured time.Time, data []byte) error {
	if err := t.holds(Audio); err != nil {
		return err
	}
	return writeAudio(t.track.WriteAudio, captured, data)
}

func (t *Track) holds(kind Kind) error {
	if t.info.Content.Kind() != kind {
		return fmt.Errorf("track %q is %s, and takes no %v", t.info.Name, t.info.Content, kind)
	}
	return nil
}

// Close ends the track, and tells the other parties.
func (t *Track) Close() { t.track.Close() }
