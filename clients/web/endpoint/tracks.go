//go:build wasip1

package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/share"
)

// tracks are those that we have published, by the host's ids.
var tracks = map[uint32]*endpoint.Track{}

type writer interface {
	Orders(now time.Duration) []frame.Order
	WriteVideo(now, captured time.Duration, encodings []frame.Encoding)
	WriteAudio(now, captured time.Duration, data []byte)
}

// writerOf returns a track or, for 0, the camera and the microphone.
func writerOf(id uint32) writer {
	if id == 0 {
		return party
	}
	return tracks[id]
}

// source is what the host knows a frame's sender by: "nurse" for her camera and microphone, and "nurse screen" for a track. No name has a space.
func source(f frame.Played) string {
	if f.TrackName == "" {
		return f.From
	}
	return f.From + " " + f.TrackName
}

// inputSource reads one from the input.
func inputSource() (from, track string) {
	from, track, _ = strings.Cut(string(input), " ")
	return from, track
}

// publish tells the outcome, which has a reason if it failed.
//
//go:wasmexport publish
func publish(now float64, id uint32) {
	var t struct {
		event.Track
		Priority share.Priority
	}
	err := json.Unmarshal(input, &t)
	if err == nil {
		tracks[id], err = party.Publish(duration(now), t.Track, t.Priority)
	}
	outcome := map[string]any{"id": id}
	if err != nil {
		delete(tracks, id)
		outcome["reason"], outcome["message"] = "bad_track", err.Error()
	}
	if errors.Is(err, endpoint.ErrTooManyTracks) {
		outcome["reason"] = "too_many_tracks"
	} else if errors.Is(err, endpoint.ErrForbiddenTrack) {
		outcome["reason"] = "forbidden_track"
	}
	tell("Published", outcome)
}

//go:wasmexport closeTrack
func closeTrack(now float64, id uint32) {
	tracks[id].Close(duration(now))
	delete(tracks, id)
}

//go:wasmexport orders
func orders(now float64, id uint32) {
	for _, o := range writerOf(id).Orders(duration(now)) {
		hostOrder(uint32(o.Layer), o.Kbps, o.Key)
	}
}

// encoded adds a layer to the tick that writeVideo will write.
//
//go:wasmexport encoded
func encoded(layer uint32, key bool, ref uint32) {
	encodings = append(encodings, frame.Encoding{Layer: int(layer), Key: key, Ref: ref, Data: slices.Clone(input)})
}

//go:wasmexport writeVideo
func writeVideo(now, captured float64, id uint32) {
	writerOf(id).WriteVideo(duration(now), duration(captured), encodings)
	encodings = encodings[:0]
}

// writeAudio returns the most kbit/s that the track's next frame should have, or 0 for no limit.
//
//go:wasmexport writeAudio
func writeAudio(now, captured float64, id uint32) (kbps float64) {
	if writerOf(id).WriteAudio(duration(now), duration(captured), input); id != 0 {
		return 0
	}
	return party.AudioOrder(duration(now)).Kbps
}

// want may find that the party has just left, which the page will hear.
//
//go:wasmexport want
func want(now float64, on bool, kbps uint32) {
	from, track := inputSource()
	party.Want(duration(now), from, track, endpoint.Want{On: on, Kbps: int(kbps)})
}

//go:wasmexport askForKey
func askForKey(float64) {
	from, track := inputSource()
	party.AskForTrackKey(from, cmp.Or(track, event.CameraName))
}
