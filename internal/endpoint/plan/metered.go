package plan

import (
	"slices"

	"github.com/harborline/harborline/internal/endpoint/forecast"
)

const (
	// A free path serves sound while it loses under soundLoss, and has under soundWait of queue.
	soundLoss, soundWait = 0.05, 0.1
	// It must also be shorter than soundTransit, or jitter and loss would find no time to spare.
	soundTransit = Deadline / 2
	// None is trusted for heldFor after one has shown a wait of heldWait. Its other paths may not know yet, and a longer delay is slow to be learnt.
	heldWait, heldFor = 0.2, 10.0
	// idleToll outweighs any picture.
	idleToll = 100
)

// ShunMetered is for a receiver that gets only sound, of so many bytes a second. Paths are chosen for the picture
// that might start, and that is no reason to pay while a free one serves.
func (r *Receiver) ShunMetered(now forecast.Seconds, sound forecast.Rate) {
	if slices.ContainsFunc(r.Paths, r.heldUp) {
		r.distrustsUntil = now + heldFor
	}
	if now < r.distrustsUntil {
		return
	}
	serves := func(f *forecast.Forecast) bool {
		if f == nil {
			return true
		}
		return f.Loss < soundLoss && f.Futures[forecast.Expected].Wait < soundWait && f.Level > sound
	}
	free := func(p Path) bool { return !p.Metered && p.Alive == 1 && p.Transit < soundTransit }
	if !slices.ContainsFunc(r.Paths, func(p Path) bool { return free(p) && serves(p.Up) && serves(p.Down) }) {
		return
	}
	for i := range r.Paths {
		if r.Paths[i].Metered {
			r.Paths[i].Toll += idleToll
		}
	}
}

// heldUp reports a long wait on a leg of a free path. One that a metered path crosses too says nothing of either network.
func (r *Receiver) heldUp(free Path) bool {
	waits := func(f *forecast.Forecast) bool {
		shared := func(p Path) bool { return p.Metered && (p.Up == f || p.Down == f) }
		return f != nil && f.Futures[forecast.Expected].Wait > heldWait && !slices.ContainsFunc(r.Paths, shared)
	}
	mayServe := !free.Metered && free.Alive >= aliveDoubted
	return mayServe && (waits(free.Up) || waits(free.Down))
}
