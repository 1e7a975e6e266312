package send

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/plan"
)

const (
	// On a path slower than thin, in bytes a second, audio waits up to audioWait to ride with video:
	// a packet of its own costs 70% more than it holds.
	thin      = 1_500_000.0 / 8
	audioWait = plan.Interval + 2*time.Millisecond
	// Copies of one frame are sent copySpacing apart, so that one burst does not take both.
	copySpacing = 15 * time.Millisecond
	// keepAlive is the longest that a stalled path goes without the newest audio, which will show its return. Each one waits in the queue: see journal/way-back.md.
	keepAlive = 110 * time.Millisecond
)

// audio holds the frames that can still meet their deadline. It is protected by plain copies:
// a frame is smaller than the header of a packet of repair.
type audio struct {
	sounds  []*sound
	skipped uint32
	// dirty says that a frame may want sending in a packet of its own, at due.
	dirty bool
	due   time.Duration
}

type sound struct {
	cargo
	captured time.Duration
	chunk    []byte
}

// WriteAudio takes the next tick of the microphone, with no data if it was missed.
func (s *Sender) WriteAudio(now, captured time.Duration, data []byte) {
	a, number := &s.audio, s.captured[event.Audio]
	s.captured[event.Audio]++
	a.sounds = slices.DeleteFunc(a.sounds, func(old *sound) bool { return now-old.captured > frame.Deadline })
	if len(data) == 0 || len(data) > body.MaxAudio {
		a.skipped++
		return
	}
	chunk := body.Audio{Number: number, Skipped: a.skipped, Captured: captured, Data: data}.Append(make([]byte, 0, len(data)+16))
	a.sounds, a.skipped = append(a.sounds, &sound{captured: captured, chunk: chunk}), 0
	for _, p := range s.peers {
		s.look(now, p)
	}
	a.review()
}

func (a *audio) review() { a.dirty, a.due = true, 0 }

// wants reports whether a peer should be sent a copy now, and whether that is worth a packet of its own from some time on.
func (a *audio) wants(now time.Duration, p *peer, n *sound) (wanted bool, alone time.Duration) {
	missing, last := n.missing(p), n.captured
	if missing == 0 {
		return false, never
	}
	for _, c := range n.copies {
		if c.to == p.slot {
			last = c.Sent
		}
	}
	if missing < 1 && now-last < copySpacing {
		return false, never
	}
	if !p.outlook.WantsAudio(now-n.captured, now-last, missing) {
		newest := n == a.sounds[len(a.sounds)-1]
		if newest && missing == 1 && now-p.active.lastSent > keepAlive {
			return true, now
		}
		return false, never
	}
	switch {
	case missing < 1:
		return true, never
	case p.outlook.Rate < thin && !p.outlook.Yielding:
		return true, max(n.captured, p.active.lastSent) + min(audioWait, p.outlook.Slack()/4)
	}
	return true, now
}

// dueAlone returns who wants a packet of audio now, and otherwise when to ask again.
func (a *audio) dueAlone(now time.Duration, peers []*peer) (slots, time.Duration) {
	if !a.dirty {
		return 0, never
	}
	if now < a.due {
		return 0, a.due
	}
	var to slots
	a.due = never
	for _, p := range peers {
		for _, n := range a.sounds {
			if p.active == nil {
				break
			}
			if _, alone := a.wants(now, p, n); alone <= now {
				to |= only(p.slot)
			} else {
				a.due = min(a.due, alone)
			}
		}
	}
	if to != 0 {
		a.due = now
	}
	a.dirty = a.due != never
	return to, a.due
}

// board adds to a packet's body the frames that any of its receivers want, oldest first, while they fit.
func (a *audio) board(now time.Duration, b []byte, room int, to []*peer, aboard []*cargo) ([]byte, []*cargo) {
	for _, n := range a.sounds {
		if len(b)+len(n.chunk) > room {
			break
		}
		if slices.ContainsFunc(to, func(p *peer) bool { wanted, _ := a.wants(now, p, n); return wanted }) {
			b, aboard = append(b, n.chunk...), append(aboard, &n.cargo)
		}
	}
	return b, aboard
}

// rate is what audio takes of a peer's path, in bytes a second.
func (a *audio) rate(p *peer) float64 {
	const packetsAlone = 50 * body.Overhead
	var rate float64
	if n := len(a.sounds); n > 0 {
		rate = float64(len(a.sounds[n-1].chunk)) * 50 / (1 - p.outlook.Loss)
	}
	if p.outlook.Blind() && p.outlook.Risk() > 0.01 {
		rate *= 2
	}
	if p.outlook.Rate >= thin || p.outlook.Yielding {
		rate += packetsAlone
	}
	return rate
}
