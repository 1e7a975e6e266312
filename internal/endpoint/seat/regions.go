package seat

import "slices"

// A token may keep a party to the relays of some regions, even when none of those is left. A coordinator names them all,
// since a peer does not say where a relay is, and another relay may lie about it.

// confine takes a Welcome's OnlyRelays. One that was ever named stays allowed, as a coordinator may only have failed to hear it.
func (s *Seats) confine(ids []string) {
	if ids == nil {
		return
	}
	if s.allowed == nil {
		s.allowed = map[string]bool{}
	}
	for _, id := range ids {
		s.allowed[id] = true
	}
	outside := func(y *Relay) bool { return !s.mayUse(y.ID()) } // a peer's note may have come first
	s.order, s.ranked = slices.DeleteFunc(s.order, outside), slices.DeleteFunc(s.ranked, outside)
}

func (s *Seats) mayUse(id string) bool { return s.allowed == nil || s.allowed[id] }
