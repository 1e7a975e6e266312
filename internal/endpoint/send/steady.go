package send

import "github.com/harborline/harborline/internal/protocol/wire"

// Steady reports that a receiver's path has long had room to spare. Only an Eager sender looks.
func (s *Sender) Steady(slot wire.Slot) bool {
	return s.situation.Audience.Has(slot) && s.receivers.Outlooks[slot].Steady
}
