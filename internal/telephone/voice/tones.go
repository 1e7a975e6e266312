package voice

import (
	"math"
	"time"
)

// A Note is a tone, or with no Hertz a rest.
type Note struct {
	Hertz float64
	For   time.Duration
}

const (
	// loudness is about 18 dB under full scale, so that speech is heard over it.
	loudness = 4000
	// mostNotes may wait.
	mostNotes = 32
)

// A Chime plays tones one after another. The zero value is silent.
type Chime struct {
	notes []Note
	// played is how many samples of the first have been.
	played int
}

// Play adds notes, unless many are waiting.
func (c *Chime) Play(notes ...Note) {
	if len(c.notes)+len(notes) <= mostNotes {
		c.notes = append(c.notes, notes...)
	}
}

// Playing reports whether any are waiting.
func (c *Chime) Playing() bool { return len(c.notes) > 0 }

// AddTo adds its next samples to a mix.
func (c *Chime) AddTo(mix []int32, r Rate) {
	for i := 0; i < len(mix) && c.Playing(); i++ {
		n := c.notes[0]
		mix[i] += int32(loudness * math.Sin(2*math.Pi*n.Hertz*float64(c.played)/float64(r)))
		if c.played++; c.played >= r.Samples(n.For) {
			c.notes, c.played = c.notes[1:], 0
		}
	}
}
