package flight

import "github.com/harborline/harborline/internal/protocol/wire"

const (
	// A path that passes more than smallBytes at once can carry a picture.
	smallBytes = 576
	// It is narrow once it has for narrowFor lost all that is larger than the largest that it passed, which is narrowRun packets at least,
	// and has passed narrowPassed others and lost few. A full queue lets a large packet in as it drains, and a policer as it fills.
	narrowFor, narrowRun, narrowPassed = 0.7, 20, 10
)

// A sieve follows whether a path passes only small packets, as one with too low an MTU does.
type sieve struct {
	// The run began with a loss, of a packet that was sent at first. Its last large packet was sent at last.
	first, last                  Seconds
	largeLost, smallLost, passed int
	// largest is the most bytes that it has passed.
	largest float64
}

// sift takes a peer's word of a packet.
func (p *Packet) sift(slot wire.Slot, arrived bool) {
	path := p.to(slot)
	if path == nil {
		return
	}
	if path.TLS {
		path.countStraggler(!arrived)
		return
	}
	switch s := &path.sieve; {
	case p.Sent < s.first:
	case arrived && p.Bytes > smallBytes:
		*s = sieve{first: p.Sent}
	case arrived:
		s.passed, s.largest = s.passed+1, max(s.largest, p.Bytes)
	case s.largeLost == 0:
		*s = sieve{first: p.Sent, largeLost: 1, largest: s.largest}
	case p.Bytes > s.largest:
		s.largeLost, s.last = s.largeLost+1, p.Sent
	default:
		s.smallLost++
	}
}

// Narrowed reports, once for each time that it is shown, that the path carries sound and drops all that is larger.
func (p *Path) Narrowed() bool {
	s := p.sieve
	if s.last-s.first < narrowFor || s.largeLost < narrowRun || s.passed < narrowPassed {
		return false
	}
	p.sieve = sieve{first: s.last}
	return s.passed > 4*s.smallLost
}
