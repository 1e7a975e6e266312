//go:build wasip1

package main

import "github.com/harborline/harborline/internal/endpoint/event"

// A lostRun is so many Frames in a row. A long mute is ruled on all at once, and an event for each frame would hold the Worker up for seconds.
type lostRun struct {
	event.Lost
	Frames uint32
}

// losses are yet to be told.
var losses lostRun

func (r *lostRun) add(l event.Lost) {
	next := r.Lost
	if next.Frame += r.Frames; l != next {
		r.tell()
		r.Lost = l
	}
	r.Frames++
}

func (r *lostRun) tell() {
	if r.Frames > 0 {
		tell("Lost", r)
		r.Frames = 0
	}
}
