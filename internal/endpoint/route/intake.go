package route

import (
	"math"
	"time"
)

// This file is how a call notices a relay that has turned lossy or slow while feedback is late. All that
// it has to go by is the media that comes in: our own observation, and both directions enter the same relay.

const (
	// A sound path loses a lone piece with a chance of leastHoles and half as much again as it usually does.
	// A spoiled one loses spoiledHoles more. 20% loss makes 16% such holes.
	leastHoles   = 0.01
	spoiledHoles = 0.12
	// usualGain averages over a few seconds of media.
	usualGain = 1.0 / 512
	// A stream is ragged once the log of the odds that it is spoiled reaches raggedOdds,
	// or stalledOdds within raggedFor of a stall. That is about six holes close together, or three.
	raggedOdds  = 12
	stalledOdds = 5.5
	raggedFor   = 1500 * time.Millisecond
	// lossyOdds is two holes close together, which one stall does not make.
	lossyOdds = 3
	// Sound that has come too late for lateFor is more than one burst after a stall.
	lateFor = 100 * time.Millisecond
)

// An intake is Page's cumulative sum test for a rise in the loss of a peer's media.
type intake struct {
	relay string
	layer int
	top   uint32
	// usual is the share of pieces that follow a hole.
	usual, odds float64
	// stalled is when a stall last ended, and holed when the last hole was seen.
	stalled, holed time.Duration
	// lateSince is from when all its sound has come too late to play, or 0.
	lateSince time.Duration
}

// Timely takes note of whether a peer's newest sound came in time to play, after Heard.
func (r *Router) Timely(now time.Duration, by Path, inTime bool) {
	p := r.peer(by.Far.Lane.Slot())
	if p == nil {
		return
	}
	r.Now = now - r.epoch
	switch in, home := &p.intake, r.seats.Home(); {
	case inTime:
		in.lateSince = 0
	case in.lateSince == 0:
		in.lateSince = r.Now
	case r.Now >= in.lateSince+lateFor && home != nil && home.ID() == by.Relay:
		r.seats.Late(r.Now, in.lateSince)
	}
}

// Piece takes note of a piece of video, numbered within its layer, after Heard.
func (r *Router) Piece(now time.Duration, by Path, layer int, number uint32) {
	p := r.peer(by.Far.Lane.Slot())
	if p == nil {
		return
	}
	r.Now = now - r.epoch
	in := &p.intake
	if by.Relay != in.relay {
		in.relay, in.odds = by.Relay, 0
	}
	if !in.take(r.Now, layer, number) {
		return
	}
	if in.odds >= lossyOdds {
		r.seats.Lossy(r.Now)
	}
	if in.ragged(r.Now) {
		if home := r.seats.Home(); home != nil && home.ID() == by.Relay {
			r.seats.Ragged(r.Now)
		}
	}
}

// take counts only a lone missing piece as a hole, and reports one. More may be a frame that was for other receivers.
func (in *intake) take(now time.Duration, layer int, number uint32) (hole bool) {
	if layer == in.layer && number <= in.top {
		return false
	}
	sound := min(leastHoles+1.5*in.usual, 0.5)
	if hole = layer == in.layer && in.top != 0 && number == in.top+2; hole {
		in.odds += math.Log(1 + spoiledHoles/sound)
		in.usual, in.holed = in.usual+usualGain, now
	} else if in.odds > 0 {
		in.odds += math.Log(1 - spoiledHoles/(1-sound))
	}
	in.layer, in.top, in.usual, in.odds = layer, number, in.usual*(1-usualGain), min(max(in.odds, 0), 1.25*raggedOdds)
	return hole
}

func (in *intake) ragged(now time.Duration) bool {
	return now < in.holed+raggedFor && (in.odds >= raggedOdds || in.odds >= stalledOdds && now < in.stalled+raggedFor)
}
