package throng

import (
	"math/rand/v2"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// DialKeyless is Dial for a party that will file no report. Making a key is most of what it costs to dial.
func (s *Site) DialKeyless(call, party string, welcome func(meet.Welcome), notice func(wire.Datagram)) *Line {
	return s.dial(s.newVisitor(call, party), &report.Key{Stay: report.Keyless(rand.Uint64())}, welcome, notice)
}
