// Package mirror is a coordinator's UDP side. It tells a party its public address, and of removals if it asks.
package mirror

import (
	"net/netip"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// Answer returns the reply to a Knock, which is padded so that the reply is no longer. Anything else gets nil.
func Answer(from netip.AddrPort, packet []byte) []byte {
	h, request, err := wire.ParseControl(packet)
	if _, ok := request.(wire.Knock); err != nil || !ok {
		return nil
	}
	return wire.AppendControl(nil, h, wire.KnockReply{Addr: from})
}
