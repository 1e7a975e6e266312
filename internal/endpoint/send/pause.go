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

// sources follows whether each track has anything to give, so that receivers do not blame the network when it has not.
type sources struct {
	pauses body.Pauses
	tracks body.Tracks
	// off is what the application has declared, and gaveAt when each last gave a frame or was excused.
	off      [event.Streams]bool
	gaveAt   [event.Streams]time.Duration
	lookedAt time.Duration
	// declined says that the plan has ordered no picture for this tick, and askedAt is when it was last asked to.
	askedAt  [event.Streams]time.Duration
	declined [event.Streams]bool
	// filming and cameraFailed are as set, and filmed says that the camera has given a frame since filming was.
	filming, cameraFailed, filmed bool
}

func (c *sources) set(id event.Stream, on bool, since time.Duration) {
	if c.pauses[id].On != on {
		c.pauses[id] = body.Pause{On: on, Since: since}
	}
}

// ask takes a request for orders. A source that begins to ask again has a picture, even if the network has no room for it.
func (c *sources) ask(now time.Duration, id event.Stream, declined bool) {
	if declined && now-c.askedAt[id] > pausesAfter {
		c.set(id, c.off[id], now)
	}
	if encoderOwes := id == event.Camera && c.filmed; declined || encoderOwes { // a failed encoder is no pause
		c.gaveAt[id] = now
	}
	c.askedAt[id], c.declined[id] = now, declined
}

// tick takes a tick of a source, which gave a frame or did not.
func (c *sources) tick(now time.Duration, id event.Stream, gave bool) {
	if gave {
		c.set(id, c.off[id], now)
		c.filmed = c.filmed || id == event.Camera && c.filming
	}
	if gave || c.declined[id] {
		c.gaveAt[id] = now
	}
	c.declined[id] = false
}

func (c *sources) has(id event.Stream) bool { return id <= event.Camera || c.tracks[id].Name != "" }

// declare takes the application's word on whether a source is off.
func (c *sources) declare(now time.Duration, id event.Stream, off bool) {
	if !c.has(id) {
		c.pauses[id] = body.Pause{On: off, Since: now} // so that a recorder that is told late knows when it began
	}
	if off != c.off[id] || !c.has(id) {
		c.off[id], c.gaveAt[id] = off, now
		c.set(id, off, now)
	}
}

// SetState takes the application's word on whether its microphone and its camera are off.
func (s *Sender) SetState(now time.Duration, state event.State) {
	s.sources.declare(now, event.Microphone, state.Muted)
	s.sources.declare(now, event.Camera, state.CameraOff && !s.sources.cameraFailed)
}

// SetFilming takes the application's word that it has a moving picture. Without that word, it may turn its camera off by giving no frames.
func (s *Sender) SetFilming(on bool) {
	s.sources.filming, s.sources.filmed = on, on && s.sources.filmed
}

// SetCameraFailed takes the application's word that its camera is off against its will, which is no pause. Call it before SetState.
func (s *Sender) SetCameraFailed(now time.Duration, failed bool) {
	if c := &s.sources; failed != c.cameraFailed {
		c.cameraFailed, c.pauses[event.Camera] = failed, body.Pause{Since: now} // a recorder needs to know when
	}
}

// CameraFailed is as set.
func (s *Sender) CameraFailed() bool { return s.sources.cameraFailed }

// Pauses says which sources are off, or have stopped giving frames. Ask at every poll.
func (s *Sender) Pauses(now time.Duration) body.Pauses {
	c := &s.sources
	if c.cameraFailed {
		c.gaveAt[event.Camera] = now
	}
	for id := range event.Streams {
		// Secondhand frames may be missing because of the network that they come by.
		if now-c.lookedAt > asleepAfter && c.gaveAt[id] > 0 || s.Secondhand {
			c.gaveAt[id] = now
		}
		if c.has(id) && now-c.gaveAt[id] > pausesAfter {
			c.set(id, true, c.gaveAt[id])
		}
	}
	c.lookedAt = now
	return c.pauses
}
