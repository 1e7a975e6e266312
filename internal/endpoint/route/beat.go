package route

import (
	"math"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// beat is the longest that a peer goes without a packet by some path.
	beat = 40 * time.Millisecond
	// quickest and slowest bound the silence that raises the alarm. Between them it follows the gaps seen lately, and so grows with loss.
	quickest = 70 * time.Millisecond
	slowest  = 400 * time.Millisecond
	// headStart is how long before a slow alarm the relays are first asked, and the least silence that is worth asking about.
	headStart = 200 * time.Millisecond
	// gapMemory is the time constant with which a long gap is forgotten.
	gapMemory = 6 * time.Second
	// Each path has a packet this often if it is in use, and this often if not.
	usedEvery = 120 * time.Millisecond
	idleEvery = time.Second
)

// A pulse is the signs of life between us and one peer, by whatever path.
type pulse struct {
	heard, sent time.Duration
	// gap is a fading peak of the silences seen, as it stood at gapAt.
	gap, gapAt time.Duration
	// theirPatience is how long the peer waits for a packet of ours.
	theirPatience time.Duration
	// silent says that our patience has run out, and flowing that media has come at all.
	silent, flowing bool
	idle, draining  bool
}

// SetIdle says whether neither we nor a peer have any media for the other. A failure then loses none, so we wait longer, and it sends fewer beats.
func (r *Router) SetIdle(slot wire.Slot, idle bool) {
	if p := r.peer(slot); p != nil && p.idle != idle {
		p.idle, r.Due = idle, 0
	}
}

// SetDraining says whether the start of our media to a peer may still wait in a queue. That it does not hear us is then no sign of a firewall.
func (r *Router) SetDraining(slot wire.Slot, draining bool) {
	if p := r.peer(slot); p != nil {
		p.draining = draining
	}
}

func (r *Router) take(p *peer) {
	if r.Now >= r.askAt(p) {
		r.Due = 0
	}
	// A gap much longer than we would ever wait was an outage, and says nothing of the next gap.
	if gap := r.Now - p.heard; r.config.Beat == beat && p.everOpen && gap < 2*slowest && (gap > p.gap || r.Now > p.gapAt+presentEvery) {
		faded := time.Duration(float64(p.gap) * math.Exp(-float64(r.Now-p.gapAt)/float64(gapMemory)))
		p.gap, p.gapAt = max(gap, faded), r.Now
	}
	p.heard, p.silent = r.Now, false
}

// patience is the silence that raises the alarm.
func (r *Router) patience(p *peer) time.Duration {
	switch {
	case r.config.Beat > beat:
		return missed(r.config.Beat)
	case !p.everOpen, p.idle:
		return slowest
	}
	return min(max(quickest, p.gap+p.gap/2+beat/4), slowest)
}

// askAt is when a silence that goes on is worth a round of Pings. They take no seat and move no media,
// so they need not wait for the alarm, and their answers from across an ocean are then in by the time it comes.
func (r *Router) askAt(p *peer) time.Duration {
	return p.heard + max(r.patience(p)-headStart, headStart)
}

// missed is when three packets that were due so often have not come.
func missed(every time.Duration) time.Duration { return 3*every + every/2 }

// expires is when a path that stays silent no longer counts as heard, though others are.
func (r *Router) expires(w *path) time.Duration {
	idle := w.heard + missed(max(idleEvery, r.config.Beat))
	if w.peerUses == 0 {
		return idle
	}
	return min(idle, max(w.heard, w.peerUses)+missed(max(usedEvery, r.config.Beat)))
}

// sentOn notes a packet that is a sign of life to every lane that it is addressed to.
func (r *Router) sentOn(by *path, to wire.Mask, now time.Duration) {
	for p := range r.eachPeer {
		if to&p.slot.Lanes() == 0 {
			continue
		}
		for _, w := range p.paths {
			if w.relay == by.relay && w.near == by.near && to.Has(w.Far.Lane) {
				if w.sent = now; w.state != Opening || w.hears || w.used(now) {
					p.sent = now
				}
			}
		}
	}
}

// keepAlive fills the silences that we have promised not to leave.
func (r *Router) keepAlive(p *peer, out Output) {
	var main *path
	for _, w := range p.paths {
		if w.state == Opening && !w.hears || !w.proven {
			continue
		}
		if main == nil || w.outranks(main, r.Now) {
			main = w
		}
		every := max(idleEvery, r.config.Beat)
		// The peer may not have heard yet that we have stopped using it.
		if w.used(r.Now - usedFor/2) {
			every = max(usedEvery, r.config.Beat)
		}
		if w.state == Open && r.Reached(w.sent+every) {
			r.beat(w, every, out)
		}
	}
	// A peer that has learned to wait longer needs fewer, and one that has long been lost only needs to find us.
	every := r.config.Beat
	if every == beat {
		every = min(max(beat, p.theirPatience/4), slowest/4)
	}
	if p.silent {
		every = max(every, min((r.Now-p.heard)/8, presentEvery))
	}
	if main != nil && r.Reached(p.sent+every) {
		r.beat(main, every, out)
		p.sent = r.Now
	}
}

// outranks reports that w is likelier than other to reach the peer, or as likely and in use.
func (w *path) outranks(other *path, now time.Duration) bool {
	switch {
	case w.works() != other.works():
		return w.works()
	case w.hears != other.hears:
		return w.hears
	case w.used(now) || other.used(now):
		return w.wanted > other.wanted
	}
	return w.heard > other.heard
}

// beat sends one packet that serves all who are there by the same relay and lane.
func (r *Router) beat(w *path, every time.Duration, out Output) {
	to := w.Far.Lane.Mask()
	for p := range r.eachPeer {
		for _, o := range p.paths {
			if w.relay != nil && o.link == w.link && o.state == Open &&
				(r.Now > o.sent+idleEvery/2 || o.used(r.Now) && r.Now > o.sent+every/4) {
				to |= o.Far.Lane.Mask()
			}
		}
	}
	out.Beat(w.Path, to)
	r.sentOn(w, to, r.Now) // even if it could not be sealed
	r.Reached(r.Now + every)
}
