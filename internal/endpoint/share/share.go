// Package share divides the bitrate of a sender's one plan among its pictures. See journal/tracks.md.
package share

import "math"

// A Priority says how a picture's bitrate compares with the camera's: half, the same, or twice.
type Priority int8

// The priorities. The camera's is Normal.
const (
	Low Priority = iota - 1
	Normal
	High
)

// Weight is the picture's share beside one of Normal priority.
func (p Priority) Weight() float64 { return math.Ldexp(1, int(p)) }

// A Claim is one picture's: its Weight, and the Most that it can use.
type Claim struct{ Weight, Most float64 }

// Part returns claim i's part of a bitrate. Each gets its weight's share, and what one cannot use goes to the rest.
// That makes the most of the weighted sum of the bitrates' logarithms, which is how the plan values a picture.
func Part(kbps float64, claims []Claim, i int) float64 {
	level := 0.0 // what a weight of 1 gets
	for range claims {
		left, weights := kbps, 0.0
		for _, c := range claims {
			if c.Most < level*c.Weight {
				left -= c.Most
			} else {
				weights += c.Weight
			}
		}
		if weights > 0 {
			level = left / weights
		}
	}
	return min(level*claims[i].Weight, claims[i].Most)
}

// Moving pictures pause when they would have under pauseKbps each, and resume at ResumeKbps each.
const pauseKbps, ResumeKbps = 135, 200

// Fits reports whether a bitrate has room for so many moving pictures, the last of which may be paused now.
func Fits(kbps float64, pictures int, paused bool) bool {
	each := pauseKbps
	if paused {
		each = ResumeKbps
	}
	return pictures == 1 || kbps > float64(each*pictures)
}
