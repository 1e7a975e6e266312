package leg

import (
	"github.com/harborline/harborline/internal/endpoint/forecast"
)

// lossLevels are the shares of random loss that are told apart, and levelPrior how common each is.
var (
	lossLevels = [...]float64{0.0002, 0.004, 0.015, 0.04, 0.08, 0.14, 0.22, 0.3, 0.4}
	levelPrior = [len(lossLevels)]float64{0.4, 0.15, 0.12, 0.1, 0.08, 0.06, 0.04, 0.03, 0.02}
)

// A burst is kept between a train long enough to measure and the largest usual frame.
const (
	shallowest = 3500
	deepest    = forecast.Deepest
)

const ( // searched
	// A level of loss is expected to last for levelLasts.
	levelLasts = 8.0
	// runWeight is that of one run of losses in their mean length.
	runWeight = 0.08
	// A loss behind more than deepWait of our own queue is an overflow, however deep that was thought to be.
	deepWait = 0.12
	// That is unless it is under survivedShare of one that was passed within about survivalMemory.
	survivedShare  = 0.8
	survivalMemory = 4.0
	// After a loss the depth is cut to depthCut of the queue that it met. It then doubles in about depthGrowth.
	depthCut    = 0.7
	depthGrowth = 10.0
)

// loss tells the packets that are lost by chance from those that overflow the queue. It holds a belief
// about the level of chance by Bayes's rule, so that a few packets can overturn what many showed before.
type loss struct {
	belief [len(lossLevels)]float64
	at     Seconds
	// run is the mean length of a run of losses, and running that of the present one.
	run, running float64
	depth        float64
	// passedWait and passedBytes are the deepest queue that a packet has lately come through.
	passedWait, passedBytes float64
	// overflowed is the verdict on the last packet.
	overflowed bool
	// holes counts losses, and late those that then arrived after all. Both fade.
	holes, late float64
}

func newLoss(m forecast.Model) loss {
	l := loss{run: m.Run, depth: m.Depth}
	nearest := 0
	for i, level := range lossLevels {
		if l.belief[i] = levelPrior[i] / 10; level <= m.Loss {
			nearest = i
		}
	}
	l.belief[nearest] += 0.9
	return l
}

// add takes a packet that met a queue of our own making, of the given wait and bytes.
func (l *loss) add(s forecast.Sample, wait Seconds, queued float64) {
	const longestStep = 0.2
	passed, lost := clamp(s.Entered-l.at, 0, longestStep), s.Fate == forecast.Lost
	l.at = s.Entered
	queued += s.Bytes
	deep := wait > deepWait || queued > l.depth/depthCut
	// A queue that has just passed packets at a greater depth is not full.
	keep := 1 - fade(passed, survivalMemory)
	l.passedWait, l.passedBytes = keep*l.passedWait, keep*l.passedBytes
	deep = deep && (wait > survivedShare*l.passedWait || queued > survivedShare*l.passedBytes)
	if !lost {
		l.passedWait, l.passedBytes = max(l.passedWait, wait), max(l.passedBytes, queued)
	}
	l.overflowed = lost && deep
	l.depth = min(l.depth*(1+passed/depthGrowth), deepest)
	if lost && queued > shallowest {
		l.depth = clamp(depthCut*queued, shallowest, l.depth)
	}
	l.depth = clamp(depthCut*l.passedBytes, l.depth, deepest) // a loss short of what has passed was chance
	if deep {
		return
	}
	inRun := l.running > 0
	if lost {
		l.running++
		l.holes, l.late = 0.97*l.holes+1, 0.97*l.late
	} else if l.running > 0 {
		l.run, l.running = l.run+(min(l.running, 8)-l.run)*runWeight, 0
	}
	// Only the start of a run says how common runs are. One that goes on says a little, in case this is no run.
	weight, sum := 1/(l.run*l.run), 0.0
	for i, level := range lossLevels {
		chance := level
		if !inRun {
			chance = min(level/(l.run*(1-level)), level*1.1)
		}
		likely := 1 - chance
		if lost {
			likely = chance
		}
		if inRun {
			likely = 1 - weight + weight*likely
		}
		l.belief[i] = (l.belief[i] + (levelPrior[i]-l.belief[i])*passed/levelLasts) * likely
		sum += l.belief[i]
	}
	for i := range l.belief {
		l.belief[i] /= sum
	}
}

func (l *loss) overtaken() { l.late = min(l.late+1, l.holes) }

func (l *loss) share() (mean float64) {
	for i, level := range lossLevels {
		mean += l.belief[i] * level
	}
	return mean * (1 - l.late/(l.holes+1))
}
