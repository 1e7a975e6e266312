package record

import (
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"math"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
)

// Sum returns a payload's CRC-32 as the records spell it.
func Sum(data []byte) string {
	var sum [4]byte
	binary.BigEndian.PutUint32(sum[:], crc32.ChecksumIEEE(data))
	return hex.EncodeToString(sum[:])
}

// Kind is a line's kind for a track, such as "video:screen". The camera's and the microphone's have no name.
func Kind(kind, track string) string {
	if track == "" {
		return kind
	}
	return kind + ":" + track
}

// Video records a tick of the camera: a line for each encoding, or an empty one
// if there are none. Call it before the endpoint is given the frame.
func (l *Log) Video(tick time.Duration, number uint32, encodings []frame.Encoding) {
	l.TrackVideo(tick, "", number, encodings)
}

// TrackVideo is Video for any track.
func (l *Log) TrackVideo(tick time.Duration, track string, number uint32, encodings []frame.Encoding) {
	line := Capture{Kind: Kind(event.Video.String(), track), Frame: int(number), Sum: Sum(nil)}
	if len(encodings) == 0 {
		l.Write(tick, line)
	}
	for _, e := range encodings {
		line.Layer, line.Bytes, line.Sum, line.Key, line.Ref = e.Layer, len(e.Data), Sum(e.Data), e.Key, nil
		if !e.Key {
			line.Ref = new(e.Ref)
		}
		l.Write(tick, line)
	}
}

// Audio records a tick of the microphone, with no data if it was missed.
func (l *Log) Audio(tick time.Duration, number uint32, data []byte) {
	l.TrackAudio(tick, "", number, data)
}

// TrackAudio is Audio for any track.
func (l *Log) TrackAudio(tick time.Duration, track string, number uint32, data []byte) {
	l.Write(tick, Capture{Kind: Kind(event.Audio.String(), track), Frame: int(number), Bytes: len(data), Sum: Sum(data)})
}

// Played records a frame that was handed over at t.
func (l *Log) Played(t time.Duration, f frame.Played) {
	line := Play{f.From, Kind(f.Kind.String(), f.TrackName), int(f.Number), f.Layer, len(f.Data), Sum(f.Data), f.Path}
	if f.DecodeOnly {
		l.Write(t, Decode(line))
	} else {
		l.Write(t, line)
	}
}

// Event records an endpoint's event, if the format has a line for it.
func (l *Log) Event(t time.Duration, e event.Event) {
	switch e := e.(type) {
	case event.Lost:
		l.Write(t, Lost{e.From, Kind(e.Kind.String(), e.Track), int(e.Frame), e.Why})
	case event.Forecast:
		l.Write(t, Forecast{e.To, e.Path, e.Network, int(e.Horizon.Milliseconds()),
			round(e.Kbps, 1), round(e.KbpsP05, 1), round(e.LossPct, 100), millis(e.Delay), millis(e.Age)})
	case event.Decision:
		l.Write(t, Decision{e.To, round(e.VideoKbps, 1), round(e.RepairRatio, 1000), e.Path, e.Network, e.Why})
	case event.Path:
		l.Write(t, Path{e.State, e.Path, e.Network})
	case event.Refused:
		l.Write(t, Refused{e.Relay, math.Ceil(float64(e.RetryAfter) / 1e6)})
	case event.Unproven:
		l.Write(t, Unproven(e))
	case event.Ledger:
		l.Write(t, Ledger{e.From, e.To, Kind(e.Kind, e.Track), e.First, e.Captured, e.Played, e.Lost, e.Confirmed})
	}
}

func millis(d time.Duration) float64 { return round(float64(d)/1e6, 1) }

// round keeps 1/per of precision. JSON cannot spell what is not finite, so that becomes -1.
func round(x, per float64) float64 {
	if x = math.Round(x*per) / per; math.IsNaN(x) || math.IsInf(x, 0) {
		return -1
	}
	return x
}
