package repair

import "slices"

// Reach returns the last frame that one more mix should cover, if it must cover the ith and is lost with the given chance.
// A short mix is wasted whenever its frames have all arrived. A long one is not, but helps the oldest less.
// The steps are those of the last Compute, which must be repeated afterwards.
func (o *Odds) Reach(steps []Step, i int, missing float64) int {
	if i == len(o.Frames)-1 {
		return i
	}
	best, least, frame := i, float64(len(o.Frames)), -1
	for at, step := range steps {
		if !step.EndsFrame {
			continue
		}
		if frame++; frame < i {
			continue
		}
		o.trial = slices.Insert(append(o.trial[:0], steps...), at+1, Step{Missing: missing, Repair: true, EndsFrame: true})
		o.trial[at].EndsFrame = false
		o.Compute(o.trial)
		fails := 0.0
		for _, f := range o.Frames[i:] {
			fails += f.Fail
		}
		if fails < least {
			best, least = frame, fails
		}
	}
	return best
}
