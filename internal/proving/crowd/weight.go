package crowd

import (
	"cmp"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// Where relays may be squeezed, a machine's load is not its count of calls. Each stream that it carries costs
// what its sender would send, under the ceiling that this sender has heard of. The relay's own books have no say in that.
const (
	// BusyWhenFull is the share of a machine's time that media takes at its declared capacity.
	BusyWhenFull = 0.8
	// A stream is streamPackets a second at streamKbps, and floorPackets at floorKbps.
	streamKbps, streamPackets = 1925, 300
	floorKbps, floorPackets   = 300, 120
	// callStreams is how many the mean call has.
	callStreams = 3.48
)

// StreamWeight is what one stream costs a relay, as a share of the mean call at full rate. A ceiling of 0 is none.
func StreamWeight(ceilingKbps int) float64 {
	sharpness := float64(min(cmp.Or(ceilingKbps, streamKbps), streamKbps)-floorKbps) / (streamKbps - floorKbps)
	return (floorPackets + sharpness*(streamPackets-floorPackets)) / (callStreams * streamPackets)
}

// Weight is for how long each copy of the packet that the party is sending stands for a mean call's media. Only a light party's beats have one.
func (p *Party) Weight(t wire.Type) time.Duration {
	if l, ok := p.terminal.(*light); ok && t == wire.Media {
		return time.Duration(float64(l.beatFor) * StreamWeight(l.CeilingKbps()))
	}
	return 0
}
