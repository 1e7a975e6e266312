package datapath

import (
	"cmp"
	"time"
)

// A pressure is how far behind a worker is. Each gives up what those before it do, and more.
type pressure int

const (
	calm pressure = iota
	// pressed slows handshakes.
	pressed
	// standing has the kernel keep the worker's ring short, by dropping pictures before they enter it.
	standing
	// shedPictures drops those that have reached the worker, as all do that come by a socket.
	shedPictures
	// shedSound leaves only feedback and requests, by which calls slow down or move.
	shedSound
)

const (
	// A worker has caught up if a batch is not full, or has waited no more than prompt.
	prompt = time.Millisecond
	// It is pressed once it has not for pressedAfter, and its queue stands after OverloadAfter, which is longer than a hiccup.
	pressedAfter, OverloadAfter = 10 * time.Millisecond, 100 * time.Millisecond
	// Late is how long pictures may wait in a queue that stands, and soundLate how long sound may.
	Late, soundLate = 10 * time.Millisecond, 100 * time.Millisecond
)

// An overload watches one queue.
type overload struct{ behindSince time.Duration }

// judge takes each batch, and how long it has waited.
func (o *overload) judge(now, waited time.Duration, full bool) pressure {
	if !full || waited <= prompt {
		o.behindSince = 0
		return calm
	}
	o.behindSince = cmp.Or(o.behindSince, now)
	switch lasted := now - o.behindSince; {
	case lasted <= pressedAfter:
		return calm
	case lasted <= OverloadAfter:
		return pressed
	case waited <= Late:
		return standing
	case waited <= soundLate:
		return shedPictures
	}
	return shedSound
}

// Pressed reports whether any worker has lately had no time to spare.
func (p *Plane) Pressed() bool { return p.now() < time.Duration(p.pressedUntil.Load()) }
