package forecast

import "time"

// Chosen on random calls: see journal/hidden-queues.md.
const (
	// A path's least delay is believed once provenBy packets have had the bottleneck to themselves.
	provenBy = 2
	// With nothing to compare it with, a path that has not been seen idle for doubtAfter is
	// suspected of one part in doubtGrowth of the time since, up to mostSuspected.
	doubtAfter    = 400 * time.Millisecond
	doubtGrowth   = 6
	mostSuspected = 80 * time.Millisecond
	// suspectFor ends the suspicion on a link that others never leave idle.
	suspectFor = 2 * time.Second
)

// A suspicion is that a path was first measured behind a queue of our own, which then passes for its
// length. The plan would keep that queue full for ever. So until the path has been seen idle, the delay
// beyond what was expected counts as a queue. If that is wrong, sending less soon shows it.
type suspicion struct {
	expected time.Duration
	informed bool // expected is known
	// from is when the first news of the path came, and sent when the newest packet with news left.
	from, first, sent time.Duration
	alone             int
}

func (s *suspicion) add(now time.Duration, p *Packet, alone bool) {
	if s.from == 0 {
		s.from, s.first = now, p.Sent
	}
	if s.sent = p.Sent; alone {
		s.alone++
	}
}

// hidden returns how much of a measured delay to take for a queue.
func (s *suspicion) hidden(measured time.Duration) time.Duration {
	switch {
	case s.alone >= provenBy || s.sent-s.from > suspectFor:
		return 0
	case s.informed:
		return max(measured-s.expected, 0)
	}
	return min(max(s.sent-s.first-doubtAfter, 0)/doubtGrowth, mostSuspected)
}

// Expect says what Base should turn out to be at most, going by other paths.
func (p *Path) Expect(base time.Duration) {
	p.suspicion = suspicion{expected: base, informed: true}
}

// Least returns the least delay that the path is thought to have, if anything is known of that.
func (p *Path) Least() (time.Duration, bool) {
	if !p.heard {
		return p.suspicion.expected, p.suspicion.informed
	}
	least := p.delay.floor.least
	if p.suspicion.informed { // a bare suspicion must not be passed on as knowledge
		least -= p.suspicion.hidden(least)
	}
	return least, true
}
