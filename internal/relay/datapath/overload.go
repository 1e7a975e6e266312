package datapath

import (
	"time"
)

// A pressure is how far behind a worker is. Each gives up what those before it do, and more. See journal/relay-overload.md.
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
type overload struct {
	// behindSince is when the worker last had caught up, or 0 if it has now.
	behindSince time.Duration
	// Until the queue stands, it is looked at each OverloadAfter. longest is the most that a batch has waited since the last look.
	lookAt, longest time.Duration
	stands          bool
}

// judge takes each batch, and how long it has waited.
func (o *overload) judge(now, waited time.Duration, full bool) pressure {
	if !full || waited <= prompt {
		*o = overload{}
		return calm
	}
	if o.behindSince == 0 {
		o.behindSince, o.lookAt = now, now+OverloadAfter
	}
	if o.longest = max(o.longest, waited); !o.stands && now > o.lookAt {
		draining := waited < o.longest*3/4 // after a hiccup, and so will empty with nothing lost
		o.stands, o.lookAt, o.longest = !draining, now+OverloadAfter, waited
	}
	switch {
	case now-o.behindSince <= pressedAfter:
		return calm
	case !o.stands:
		return pressed
	case waited <= Late:
		return standing
	case waited <= soundLate:
		return shedPictures
	}
	return shedSound
}

// judge judges a queue, and tells the rest of the relay if that is pressed.
func (p *Plane) judge(queue *overload, took time.Time, waited time.Duration, full bool) pressure {
	now := p.Clock(took)
	found := queue.judge(now, waited, full)
	if found >= pressed {
		p.pressedUntil.Store(int64(now + pressedAfter))
	}
	return found
}

// Pressed reports whether any worker has lately had no time to spare.
func (p *Plane) Pressed() bool { return p.now() < time.Duration(p.pressedUntil.Load()) }
