package send

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// This file is how a call starts on a path that nothing has measured. A picture that starts on a guess fills a thin link for seconds,
// and the news of that waits behind the other party's. So it starts at the floor, and within a window, as TCP does.
// All this needs Config.Window. See journal/initial-window.md.

const (
	// firstWindow, in bytes of video, is about a key frame at the floor, and more than a small bucket holds. News of it all ends the start.
	firstWindow = 3500
	// News is overdue once it is firstNewsSlack later than the path's round trip. One that seems longer than longestFirst each way may have been timed behind a queue.
	firstNewsSlack, longestFirst = 0.12, 0.15
)

// followOpening holds a receiver's video to its window while its path is on trial, and adds what that has shown to a reading.
func (s *Sender) followOpening(now forecast.Seconds, slot wire.Slot, r *reading) {
	p, window := &s.peers[slot], &s.out.Windows[slot]
	if !p.thin.opens() {
		return
	}
	if p.thin.testedAt == 0 && window.Full() {
		p.thin.testedAt = window.SentAt
	}
	heard, length := p.thin.since, 0.0
	for _, path := range p.usable {
		heard, length = max(heard, path.HeardOf()), max(length, path.Length, path.Delay.Seconds())
	}
	r.overdue, r.slowBack = now-heard > 2*min(length, longestFirst)+firstNewsSlack, s.log.Back(now, slot).Lag > deepQueue
}

// endOpening lifts the window. If the path has proved thin, what still waits of the picture is dropped.
func (s *Sender) endOpening(slot wire.Slot) {
	if s.out.Windows[slot].Bytes = 0; s.peers[slot].thin.tooThin() {
		for _, v := range s.videos {
			v.Forget(slot)
		}
	}
}

// Greetings are asked for far oftener than a round trip, and would by themselves fill 64 kbit/s. So each step of the
// handshake is repeated on a path after firstRepeat, and then after each laterRepeats. A direct one, which no call waits for, has only rareRepeats, as has any Presence behind a queue.
const firstRepeat, laterRepeats, rareRepeats = 70 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond

// A greeting is the last that was sent by a path.
type greeting struct {
	by       route.Path
	step     int
	at, next time.Duration
}

// MayGreet reports whether a packet with some step of the handshake may go by a path, and if so counts it. One that may not is repeated in any case.
func (s *Sender) MayGreet(now time.Duration, by route.Path, step int) bool {
	if !s.Window {
		return true
	}
	s.greetings = slices.DeleteFunc(s.greetings, func(g greeting) bool { return now > g.next+laterRepeats })
	i := slices.IndexFunc(s.greetings, func(g greeting) bool { return g.by == by && g.step == step })
	first, later := firstRepeat, laterRepeats
	if by.Relay == "" || s.Crowded(by.Far.Lane.Slot()) {
		first, later = rareRepeats, rareRepeats
	}
	switch {
	case i < 0:
		s.greetings = append(s.greetings, greeting{by, step, now, now + first})
	case now == s.greetings[i].at: // a direct path is tried at several addresses at once
	case now < s.greetings[i].next:
		return false
	default:
		s.greetings[i].at, s.greetings[i].next = now, now+later
	}
	return true
}

// Draining reports that a receiver's window may still wait in a queue, in the first seconds of its path.
func (s *Sender) Draining(slot wire.Slot) bool {
	t := &s.peers[slot].thin
	return (t.stage == doubted || t.draining) && s.now.Seconds() < t.began+newThinFor
}
