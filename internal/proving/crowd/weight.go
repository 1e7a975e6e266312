package crowd

import (
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// Where relays may be squeezed, a machine's load is not its count of calls. Each stream that it carries costs
// what its sender would send, under the ceiling that this sender has heard of. The relay's own books have no say in that.
const (
	// BusyWhenFull is the share of a machine's time that media takes at its declared capacity.
	BusyWhenFull = 0.8
	// callStreams is how many the mean call has.
	callStreams = 3.48
)

// squeezedPackets is the share of their packets that the population's streams were counted to send under some ceilings. See journal/ceilings-in-the-plan.md.
var squeezedPackets = [...]struct {
	kbps  int
	share float64
}{{300, 0.39}, {800, 0.43}, {1500, 0.55}, {2300, 0.68}, {3400, 0.78}, {5000, 0.87}}

// StreamWeight is what one stream costs a relay, as a share of the mean call at full rate. A ceiling of 0 is none.
func StreamWeight(ceilingKbps int) float64 {
	for i, high := range squeezedPackets[1:] {
		if low := squeezedPackets[i]; ceilingKbps != 0 && ceilingKbps <= high.kbps {
			return (low.share + (high.share-low.share)*float64(ceilingKbps-low.kbps)/float64(high.kbps-low.kbps)) / callStreams
		}
	}
	return 1 / callStreams
}

// Weight is for how long each copy of the packet that the party is sending stands for a mean call's media. Only a light party's beats have one.
func (p *Party) Weight(t wire.Type) time.Duration {
	if l, ok := p.terminal.(*light); ok && t == wire.Media {
		return time.Duration(float64(l.beatFor) * StreamWeight(l.CeilingKbps()))
	}
	return 0
}
