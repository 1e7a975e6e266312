package send

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
)

const (
	// A source has paused once it has given nothing for pausesAfter. Opus sends a frame of silence every 400 ms.
	pausesAfter = time.Second
	// A party that has not run for asleepAfter was held up itself, which is no pause: the others miss what it would have sent.
	asleepAfter = 500 * time.Millisecond
)

// sources follows whether the microphone and the camera have anything to give, so that receivers do not blame the network when they have not.
type sources struct {
	pauses body.Pauses
	// off is what the application has declared, and gaveAt when each last gave a frame or was excused.
	off      [event.Kinds]bool
	gaveAt   [event.Kinds]time.Duration
	lookedAt time.Duration
	// declined says that the plan has ordered no picture for this tick.
	declined bool
}

func (c *sources) set(kind event.Kind, on bool, since time.Duration) {
	if c.pauses[kind].On != on {
		c.pauses[kind] = body.Pause{On: on, Since: since}
	}
}

// tick takes a tick of a source, which gave a frame or did not.
func (c *sources) tick(now time.Duration, kind event.Kind, gave bool) {
	if gave {
		c.set(kind, c.off[kind], now)
	}
	if gave || kind == event.Video && c.declined {
		c.gaveAt[kind] = now
	}
	c.declined = c.declined && kind != event.Video
}

// SetState takes the application's word on which sources are off.
func (s *Sender) SetState(now time.Duration, state event.State) {
	c := &s.sources
	for kind, off := range [...]bool{event.Audio: state.Muted, event.Video: state.CameraOff} {
		if off != c.off[kind] {
			c.off[kind], c.gaveAt[kind] = off, now
			c.set(event.Kind(kind), off, now)
		}
	}
}

// Pauses says which sources are off, or have stopped giving frames. Ask at every poll.
func (s *Sender) Pauses(now time.Duration) body.Pauses {
	c := &s.sources
	for kind := range event.Kinds {
		// Secondhand frames may be missing because of the network that they come by.
		if now-c.lookedAt > asleepAfter && c.gaveAt[kind] > 0 || s.Secondhand {
			c.gaveAt[kind] = now
		}
		if now-c.gaveAt[kind] > pausesAfter {
			c.set(kind, true, c.gaveAt[kind])
		}
	}
	c.lookedAt = now
	return c.pauses
}
