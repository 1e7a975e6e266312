package repair

// maxDeficit is the most missing symbols that Odds tells apart. More count as this many.
const maxDeficit = 23

// A Step is one symbol of a window, in the order of the last source symbol that each covers.
type Step struct {
	// Missing is the chance that it does not arrive: 0 or 1 once feedback has said.
	Missing float64
	Repair  bool
	// EndsFrame marks the last step that belongs to a frame.
	EndsFrame bool
}

// Odds works out how likely a receiver is to rebuild each frame of a window.
// The zero value is ready to use, and keeps its memory between calls.
//
// Every mix starts at the window's first symbol, so all that matters is the
// deficit: a lost source adds one, a mix that arrives takes one away, and all
// before a point is known once the deficit there, or anywhere later, is zero.
type Odds struct {
	after  []spread
	trial  []Step
	Frames []FrameOdds
}

// FrameOdds is the outlook for one frame and all before it.
type FrameOdds struct {
	// Fail is the chance that what has been sent is not enough.
	Fail float64
}

// A spread has a number for each size of deficit.
type spread [maxDeficit + 1]float64

// Compute fills o.Frames.
func (o *Odds) Compute(steps []Step) {
	o.after, o.Frames = o.after[:0], o.Frames[:0]
	chance, top := spread{0: 1}, 0
	for _, s := range steps {
		if s.Repair {
			chance.lower(1-s.Missing, top)
		} else if s.Missing > 0 {
			top = min(top+1, maxDeficit)
			chance.raise(s.Missing, top)
		}
		for top > 0 && chance[top] < 1e-6 {
			chance[top] = 0
			top--
		}
		if s.EndsFrame {
			o.after = append(o.after, chance)
			o.Frames = append(o.Frames, FrameOdds{})
		}
	}
	o.lookBack(steps)
}

func (c *spread) raise(p float64, top int) {
	for d := top; d > 0; d-- {
		moved := c[d-1] * p
		c[d] += moved
		c[d-1] -= moved
	}
}

func (c *spread) lower(p float64, top int) {
	for d := 1; d <= top; d++ {
		moved := c[d] * p
		c[d-1] += moved
		c[d] -= moved
	}
}

// lookBack weighs each frame's deficits by the chance that later mixes never clear them.
func (o *Odds) lookBack(steps []Step) {
	var stuck spread
	for d := 1; d <= maxDeficit; d++ {
		stuck[d] = 1
	}
	f, mixes := len(o.Frames), 0
	for i := len(steps) - 1; i >= 0; i-- {
		s := steps[i]
		if s.EndsFrame {
			f--
			for d, p := range o.after[f] {
				o.Frames[f].Fail += p * stuck[d]
			}
		}
		if s.Repair {
			mixes = min(mixes+1, maxDeficit-1)
			for d := mixes; d > 0; d-- {
				stuck[d] += (stuck[d-1] - stuck[d]) * (1 - s.Missing)
			}
			continue
		}
		for d := 1; d <= mixes; d++ {
			stuck[d] += (stuck[d+1] - stuck[d]) * s.Missing
		}
	}
}
