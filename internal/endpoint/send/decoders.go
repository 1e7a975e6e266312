package send

import "github.com/harborline/harborline/internal/protocol/wire"

// SetOneDecoder says whether a receiver has one decoder for all of a picture's layers, as a recording has.
func (s *Sender) SetOneDecoder(slot wire.Slot, one bool) { s.receivers.OneDecoder[slot] = one }
