package endpoint

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/harborline/harborline/internal/endpoint/peers"
	"github.com/harborline/harborline/internal/protocol/feature"
)

// tellBlur names each second in which we blurred a peer's picture, so that its report can count it.
func (e *Endpoint) tellBlur(now time.Duration, p *peers.Peer) {
	if !e.c.Features.Has(feature.Blur) {
		return
	}
	if second, blurred := e.sender.Blurred(now, p.Slot, &e.blurs[p.Slot]); blurred && second >= p.AcceptedAt {
		p.Run.Channel.Send(binary.AppendUvarint([]byte{recordBlur}, uint64(second/time.Second)))
	}
}

func (e *Endpoint) takeBlur(now time.Duration, p *peers.Peer, b []byte) {
	if second, n := binary.Uvarint(b); n <= 0 || second > math.MaxInt32 {
		e.drops["bad blur"]++
	} else {
		p.Receiver.Blurred(now, time.Duration(second)*time.Second)
	}
}
