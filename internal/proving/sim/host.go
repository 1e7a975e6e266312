package sim

import (
	"math"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/proving/link"
)

const (
	// goodClock is the error that the scenario format vouches for.
	goodClock = 5 * time.Millisecond
	// socketBuffer is how many datagrams wait for a paused process: about 2 MB of kernel memory.
	socketBuffer = 1024
)

type state uint8

const (
	dead state = iota
	running
	paused
)

// A host is one machine with one process on it.
type host struct {
	world *World
	id    string
	site  int // its row in the table of core links
	clock clock

	state state
	// life rises whenever the process dies, which voids what was waiting for it.
	life    int
	backlog []func() // what happened while it was paused
	streams []*stream
	// waited is how long the datagram that it is being given lay in its socket.
	waited time.Duration

	mute, deaf bool
	degraded   *way // all that enters, if set
}

func (h *host) machine() *host { return h }

// now is the time by the host's own clock.
func (h *host) now() time.Duration { return h.clock.read(h.world.Now()) }

// reachable reports whether the process can hold a conversation.
func (h *host) reachable() bool { return h.state == running && !h.mute && !h.deaf }

// do runs f in the process: now, or on waking, or never.
func (h *host) do(f func()) {
	switch h.state {
	case running:
		f()
	case paused:
		h.backlog = append(h.backlog, f)
	}
}

// after runs f in the process d from now, if it has not died by then.
func (h *host) after(d time.Duration, f func()) {
	life := h.life
	h.world.After(d, func() {
		if h.life == life {
			h.do(f)
		}
	})
}

func (h *host) pause() {
	if h.state == running {
		h.state = paused
	}
}

func (h *host) resume() {
	if h.state != paused {
		return
	}
	backlog := h.backlog
	h.state, h.backlog = running, nil
	for _, f := range backlog {
		h.do(f)
	}
}

// kill ends the process, and the kernel resets its connections.
func (h *host) kill() {
	h.state, h.backlog = dead, nil
	h.life++
	for _, s := range slices.Clone(h.streams) {
		s.close()
	}
}

// A clock is a steady one that was set wrong and runs at its own pace.
type clock struct {
	offset time.Duration
	drift  float64
}

// newGoodClock is as wrong as it may be: an endpoint must not be saved by a perfect one.
func (w *World) newGoodClock(id string) clock {
	return clock{offset: time.Duration((2*w.random("clock "+id).Float64() - 1) * float64(goodClock))}
}

func (c clock) read(t time.Duration) time.Duration {
	return Epoch + c.offset + t + time.Duration(float64(t)*c.drift)
}

// reaches returns a time, barely after the first, at which the clock shows at least reading.
func (c clock) reaches(reading time.Duration) time.Duration {
	elapsed := min(reading-Epoch-c.offset, link.Never)
	if c.drift == 0 {
		return elapsed
	}
	return time.Duration(math.Ceil(float64(elapsed)/(1+c.drift))) + 2
}
