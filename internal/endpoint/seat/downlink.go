package seat

import (
	"math/bits"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// Loss is judged over lossSpan packets, so that it is a percentage. The newest inFlight are left out, as they may only have been overtaken.
	lossSpan, inFlight = 100, 28
	// lossFresh is how lately Media must have come for its loss to be news.
	lossFresh = 500 * time.Millisecond
)

// A downlink notes which of the Media that a relay has numbered for a lane came. The relay cannot see what is dropped beyond its machine.
type downlink struct {
	came   [(lossSpan + inFlight) / 64]uint64 // bit n is for newest-n
	newest uint16
	span   uint8
	at     time.Duration
}

// Took notes the Count in the stamp of a Media packet from the link's relay.
func (k *Link) Took(now time.Duration, count uint16) {
	const wrap, window = 1 << wire.StampCountBits, lossSpan + inFlight
	d := &k.downlink
	ahead, behind := (count-d.newest)%wrap, (d.newest-count)%wrap
	switch {
	case d.span == 0, now > d.at+lossFresh, min(ahead, behind) >= window: // an outage says nothing of loss
		*d = downlink{came: [2]uint64{1}, newest: count, span: 1}
	case behind < window:
		d.came[behind/64] |= 1 << (behind % 64)
	default:
		for range ahead {
			d.came = [2]uint64{d.came[0] << 1, d.came[1]<<1 | d.came[0]>>63}
		}
		d.came[0] |= 1
		d.newest, d.span = count, min(d.span+uint8(ahead), window)
	}
	d.at = now
}

func (d *downlink) loss(now time.Duration) wire.Loss {
	if d.span < lossSpan+inFlight || now > d.at+lossFresh {
		return wire.Loss{}
	}
	return wire.Loss{Known: true, Percent: uint8(lossSpan - bits.OnesCount64(d.came[0]>>inFlight) - bits.OnesCount64(d.came[1]))}
}
