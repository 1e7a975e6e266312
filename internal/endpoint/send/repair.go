package send

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/plan"
	"github.com/harborline/harborline/internal/endpoint/repair"
)

// All searched: see journal/control.md.
const (
	// repairFor is how long after capture a frame stays in the window of the code.
	repairFor = 700 * time.Millisecond
	// Starting again from a safe reference is cheaper than making up for more than hopeless frames' worth of losses.
	hopeless = 2.0
	// A frame that is past saving, and fails with more than this chance, is not built on.
	doomed = 0.4
)

const (
	// An encoder that can only start again with a key frame is worth repairing this many times longer.
	keyFramesOnlyFactor = 3
	// A frame that fails with more than this chance is known to lack a symbol.
	certain = 1 - 1e-4
	// A largeSymbol holds more than a frame at the floor.
	largeSymbol = 800
	// mostRepairs bounds what one event can send.
	mostRepairs = 40
)

// repair tops up every receiver's protection until each frame's chance of failing is tolerable.
func (s *Sender) repair(now time.Duration) {
	for _, p := range s.peers {
		if p.active == nil {
			continue
		}
		l := &s.layers[p.Layer]
		window := s.window(now, l, p)
		if p.outlook.Severe() {
			window = l.sinceRestart(window, p)
		}
		if s.giveUp(now, window, p) {
			continue
		}
		if f, i := unsolved(window, p); f != nil && !s.overspent(now, p) {
			s.pacer.add(l.source(f, i, only(p.slot)))
		}
		for range mostRepairs {
			i := s.neediest(now, window, p)
			if i >= 0 && !s.precious(window[i]) && p.outlook.PastSaving(now-window[i].captured) {
				window = abandon(window, i, p)
				continue
			}
			if i < 0 || s.noRoomForRepair(now, p) || s.overspent(now, p) {
				break
			}
			short := s.odds.Frames[i].Fail > certain
			if !short {
				i = s.odds.Reach(s.steps, i, p.outlook.Risk())
			}
			o := l.repairFor(window[:i+1], short, p, s.peers)
			s.pacer.add(o)
			p.outlook.Queue += time.Duration(float64(len(o.tail.Data)+body.Overhead) / p.outlook.Rate * float64(time.Second))
		}
	}
}

// window returns the newest run of frames that are open with a peer and young enough to repair.
func (s *Sender) window(now time.Duration, l *layer, p *peer) []*sentFrame {
	span := repairFor
	if s.KeyFramesOnly {
		span *= keyFramesOnlyFactor
	}
	start, symbols := len(l.frames), 0
	for ; start > 0; start-- {
		f := l.frames[start-1]
		symbols += len(f.symbols)
		if f.state[p.slot] != open || f.expired[p.slot] != nil || now-f.captured > span || symbols > body.MaxWindow && start < len(l.frames) {
			break
		}
	}
	for _, f := range slices.Backward(l.frames[:start]) {
		if f.expired[p.slot] != nil {
			break
		}
		if f.state[p.slot] == open && len(p.sent) > 0 {
			f.expired[p.slot] = p.sent[len(p.sent)-1].Packet
		}
	}
	return l.frames[start:]
}

// giveUp abandons a window that has lost too much to be worth repairing.
func (s *Sender) giveUp(now time.Duration, window []*sentFrame, p *peer) bool {
	lost := 0
	for _, f := range window {
		for i := range f.sources {
			// Large symbols under severe loss were sent before a cliff. Their losses need not be waited for.
			if missing := f.sources[i].missing(p); missing == 1 || p.outlook.Severe() && len(f.symbols[i]) > largeSymbol {
				lost += int(missing * float64(len(f.symbols[i])))
			}
		}
		for _, m := range f.mixes {
			if m.missing(p) < 1 {
				lost = max(lost-len(f.symbols[0]), 0)
			}
		}
	}
	limit := hopeless * p.outlook.Rate * plan.Interval.Seconds()
	// After a failover, resending would hold up the new path just when time is shortest.
	if p.failingOver(now) {
		limit /= 2 * hopeless // to half a frame
	} else if !s.KeyFramesOnly && s.layers[p.Layer].safest(s.captured[event.Video], []*peer{p}) == nil {
		limit *= keyCost
	}
	if float64(lost) <= limit {
		return false
	}
	for _, f := range window {
		f.state[p.slot] = dead
	}
	return true
}

// neediest returns the oldest frame of the window that is likelier to fail than the plan allows, or -1.
func (s *Sender) neediest(now time.Duration, window []*sentFrame, p *peer) int {
	s.steps = s.steps[:0]
	doubt := false
	for _, f := range window {
		for i := range f.sources {
			missing := f.sources[i].missing(p)
			s.steps, doubt = append(s.steps, repair.Step{Missing: missing}), doubt || missing > 1e-3
		}
		for _, m := range f.mixes {
			if missing := m.missing(p); missing < 1 {
				s.steps = append(s.steps, repair.Step{Missing: missing, Repair: true})
			}
		}
		s.steps[len(s.steps)-1].EndsFrame = true
	}
	if p.failing = 0; !doubt {
		return -1
	}
	s.odds.Compute(s.steps)
	p.failing = s.odds.Frames[len(window)-1].Fail
	for i, f := range window {
		age, tolerance := now-f.captured, doomed
		if s.precious(f) {
			age = min(age, frame.Deadline/2)
		}
		if s.precious(f) || !p.outlook.PastSaving(age) {
			if tolerance = p.outlook.Tolerance(age); f.number == s.layers[p.Layer].restart && p.outlook.Severe() {
				tolerance = min(tolerance, f.restartTolerance())
			}
		}
		if s.odds.Frames[i].Fail > tolerance {
			return i
		}
	}
	return -1
}

// precious reports that a frame is worth repairing however late, since only a key frame could replace it as a reference.
// In a group all the layer's receivers would pay for that.
func (s *Sender) precious(f *sentFrame) bool { return s.KeyFramesOnly || f.key && s.group.Shared() }

// unsolved returns a lost symbol to send again, if enough has arrived to make up for it and yet the receiver has not.
// One mix in 256 adds nothing to the others. The count would not show that, and all later frames would wait.
func unsolved(window []*sentFrame, p *peer) (lacking *sentFrame, symbol int) {
	short := 0
	for _, f := range window {
		for i := range f.sources {
			switch c := &f.sources[i]; {
			case c.arrived(p):
				continue
			case c.missing(p) < 1:
				return nil, 0
			case lacking == nil:
				lacking, symbol = f, i
			}
			short++
		}
		for _, m := range f.mixes {
			if m.arrived(p) {
				short--
			}
		}
		if short <= 0 {
			return lacking, symbol
		}
	}
	return nil, 0
}

// abandon gives up on a window's frames up to the ith and on all that lean on them, and returns the rest.
func abandon(window []*sentFrame, i int, p *peer) []*sentFrame {
	for j, f := range window {
		if j > i && (f.parent == nil || f.parent.state[p.slot] != dead) {
			return window[j:]
		}
		f.state[p.slot] = dead
	}
	return nil
}

// repairFor returns a packet that helps a peer with the frames given: if it is known
// to be short, a symbol that it lacks, and otherwise a mix of them all, which makes up for whichever goes missing.
func (l *layer) repairFor(frames []*sentFrame, short bool, p *peer, peers []*peer) outgoing {
	last := frames[len(frames)-1]
	for _, f := range slices.Backward(frames) {
		for i := len(f.sources) - 1; i >= 0 && short; i-- {
			if f.sources[i].missing(p) == 1 {
				return l.source(f, i, f.lacking(peers, func(p *peer) bool { return f.sources[i].missing(p) == 1 }))
			}
		}
	}
	var symbols []repair.Symbol
	for _, f := range frames {
		symbols = append(symbols, f.symbols...)
	}
	first := frames[0].first
	if over := len(symbols) - body.MaxWindow; over > 0 {
		symbols, first = symbols[over:], first+uint32(over)
	}
	l.seed++
	mix := &cargo{}
	last.mixes = append(last.mixes, mix)
	return outgoing{
		tail:  body.Media{Tail: body.Repair, Layer: l.index, Seq: first, Count: len(symbols), Seed: l.seed, Data: repair.Mix(symbols, first, l.seed)},
		cargo: mix, to: last.lacking(peers, func(other *peer) bool { return other.outlook.Risk() >= p.outlook.Risk()/2 }),
	}
}

// lacking returns the peers that still wait for the frame and pass the test. They share one upload.
func (f *sentFrame) lacking(peers []*peer, test func(*peer) bool) (to slots) {
	for _, p := range peers {
		if f.state[p.slot] == open && test(p) {
			to |= only(p.slot)
		}
	}
	return to
}
