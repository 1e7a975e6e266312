package phone

import (
	"math"

	"github.com/harborline/harborline"
)

// A Track is a picture or a sound that this party sends beside its camera and microphone. It is safe for concurrent use.
type Track struct {
	Serial int64
	track  *harborline.Track
}

// Publish starts a track. Its content is "motion", "detail", "speech" or "music", and its priority -1, 0 or 1.
func (c *Call) Publish(name, content string, priority int32) (*Track, error) {
	o := harborline.TrackOptions{Content: harborline.Content(content), Priority: harborline.Priority(min(max(priority, math.MinInt8), math.MaxInt8))}
	track, err := c.call.Publish(name, o)
	if err != nil {
		return nil, err
	}
	return &Track{serial(), track}, nil
}

// MaySend reports whether the token allows a track of that name.
func (c *Call) MaySend(track string) bool { return c.call.MaySend(track) }

// NoPicture reports whether the token is for an extra place, whose party may send sound and no picture.
func (c *Call) NoPicture() bool { return c.call.NoPicture() }

// Want asks a party for one of its tracks, or to stop sending it. Unless kbps is 0, a picture need be no better.
func (c *Call) Want(party, track string, on bool, kbps int32) error {
	return c.call.Want(party, track, harborline.Want{On: on, Kbps: int(kbps)})
}

// AskForTrackKey asks a party for a key frame of a track.
func (c *Call) AskForTrackKey(from, track string) { c.call.AskForTrackKey(from, track) }

// Orders is a Call's, for this track.
func (t *Track) Orders() *Orders { return &Orders{serial(), t.track.Orders()} }

// WriteVideo is a Call's, for this track.
func (t *Track) WriteVideo(captured int64, p *Picture) error {
	return t.track.WriteVideo(timeOf(captured), p.encodings()...)
}

// WriteAudio is a Call's, for this track.
func (t *Track) WriteAudio(captured int64, data []byte) error {
	return t.track.WriteAudio(timeOf(captured), data)
}

// Close ends the track.
func (t *Track) Close() { t.track.Close() }
