package send

import "github.com/harborline/harborline/internal/endpoint/plan"

// This file decides when to stop building on frames that may never arrive, and lean on a safe one.
// All searched, on a link that falls to 500 kbit/s with 30% loss both ways: see journal/floor.md.
const (
	// While a cliff is feared, the safe frame is used once it is bracedAfter frames old.
	bracedAfter = 10
	// Under severe loss it is used once it is stuckAfter frames old, if the newest frame fails with more than
	// stuckFail and the last restart is restartEvery frames old. Skips make it cheaper, and then sparseFail is enough.
	stuckAfter, restartEvery = 14, 8
	stuckFail, sparseFail    = 0.6, 0.3
	sparseSkips              = 3
	// The picture is frozen until a restart arrives, so it is protected at once to restartFail,
	// unless it would take restartWithin to get there.
	restartFail   = 0.12
	restartWithin = 9 * plan.Interval
	// After overdueAfter frames, another failure would take the gap past a second, so the chance is overdueFail.
	overdueAfter, overdueFail = 20, 0.03
	// A frame sent while a cliff is feared gets a mix once the safe one is drainedAfter frames old. Our queue has then mostly gone.
	drainedAfter = 13
)

// While feedback is held back, one loss beyond repair would freeze the picture until we heard of it. So on
// a path that loses more than lossy, one frame in heldAnchorEvery starts again. See journal/late-feedback.md.
const (
	heldAnchorEvery = 8
	lossy           = 0.003
)

// futile reports whether a frame would do better to lean on the safe one than on those in flight to a peer.
func (l *layer) futile(number uint32, safe *sentFrame, p *peer) bool {
	switch back := number - safe.number; {
	case p.outlook.Braced && back > bracedAfter, p.outlook.Held() && p.outlook.Loss > lossy && number-l.anchor >= heldAnchorEvery:
		return true
	case !p.outlook.Severe() || back <= stuckAfter:
		return false
	case l.skipped >= sparseSkips:
		return p.failing > sparseFail
	}
	return p.failing > stuckFail && number-l.restart >= restartEvery
}

// noteRestart marks the newest frame for protection, if it starts afresh for a peer under severe loss.
func (l *layer) noteRestart(p *peer) {
	if l.anchor == l.head.number && p.outlook.Severe() && p.outlook.Arrival() < restartWithin {
		l.restart = l.anchor
	}
}

// back is how many frames back its reference is, or 0 if it has none.
func (f *sentFrame) back() uint32 {
	if f.parent == nil {
		return 0
	}
	return f.number - f.parent.number
}

// restartTolerance is the most chance of failing that a restart may be left with.
func (f *sentFrame) restartTolerance() float64 {
	if f.back() > overdueAfter {
		return overdueFail
	}
	return restartFail
}

// protectBraced guards a new frame against loss that no feedback has yet been able to tell of.
func (s *Sender) protectBraced(l *layer, f *sentFrame) {
	for _, p := range s.peers {
		if p.outlook.Braced && f.back() > drainedAfter && f.to.has(p.slot) {
			s.pacer.add(l.repairFor([]*sentFrame{f}, false, p, s.peers))
		}
	}
}

// sinceRestart gives up on the frames of a window that came before a fresh start, so that no mix has to clear their losses too.
func (l *layer) sinceRestart(window []*sentFrame, p *peer) []*sentFrame {
	for i, f := range window {
		if f.number == l.anchor && (f.parent == nil || f.parent.state[p.slot] == usable) {
			for _, old := range window[:i] {
				old.state[p.slot] = dead
			}
			return window[i:]
		}
	}
	return window
}
