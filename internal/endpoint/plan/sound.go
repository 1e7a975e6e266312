package plan

import (
	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/forecast"
)

// AudioInterval is the time between audio frames, and FullSoundKbps the bitrate of speech that is not thinned.
const (
	AudioInterval = 0.02
	FullSoundKbps = 32
)

// A Sound is how speech is sent while there is no picture: at most Kbps of it, with so many Frames in a packet.
type Sound struct {
	Kbps   float64
	Frames int
}

// sounds are from the best down. A packet's headers are as large as 23 kbit/s of speech, so sharing one comes before a lower bitrate.
// Opus is still clear at 12 kbit/s, and can be understood at 8.
var sounds = [...]Sound{{FullSoundKbps, 1}, {FullSoundKbps, 2}, {24, 2}, {16, 2}, {16, 3}, {12, 3}, {8, 3}, {8, 4}}

// ControlRate is what reports, clocks and relays take of a thin link.
const ControlRate = 12_000 / 8

// Rate is what it takes of a link.
func (s Sound) Rate() forecast.Rate {
	const frameHeader = 7
	return 125*s.Kbps + (frameHeader+float64(body.Overhead+2)/float64(s.Frames))/AudioInterval
}

// SoundFor returns the best sound that a path of the given rate has room for, or else the thinnest.
func SoundFor(rate forecast.Rate) Sound {
	const share = 0.8 // the rest is for resends and probes
	for _, s := range sounds {
		if s.Rate() <= share*rate-ControlRate {
			return s
		}
	}
	return sounds[len(sounds)-1]
}
