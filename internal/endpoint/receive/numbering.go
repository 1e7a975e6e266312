package receive

import (
	"slices"

	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A relay numbers all the Media that it sends to one of our lanes, and a gap in those numbers is taken for loss on our downlink.
// But a packet that we drop, as one that does not open, has crossed that link like any other.

// A Numbering leaves the packets that we dropped out of the relays' numbers. The zero value is ready.
type Numbering struct {
	links []*Numbers // the one that was used last comes first
}

// Numbers are those of one relay, for one lane.
type Numbers struct {
	near  route.Leg
	relay string
	// kept is the number of the newest packet that was kept. So many have come since, up to newest.
	kept, since, newest uint16
	// dropped is how many numbers are left out.
	dropped uint16
}

// ahead is by how much one number is the later, or 0.
func ahead(count, of uint16) uint16 {
	const span, overtaken = 1 << wire.StampCountBits, 64
	if by := (count - of) % span; by < span-overtaken {
		return by
	}
	return 0
}

// Came notes any Media packet from a relay, before it is opened.
func (all *Numbering) Came(near route.Leg, relay string, count uint16) *Numbers {
	i := slices.IndexFunc(all.links, func(n *Numbers) bool { return n.near == near && n.relay == relay })
	if i < 0 {
		i = min(len(all.links), mostDownlinks-1)
		all.links = append(all.links[:i], &Numbers{near: near, relay: relay, kept: count - 1, newest: count - 1})
	}
	n := all.links[i]
	copy(all.links[1:], all.links[:i])
	if all.links[0] = n; ahead(count, n.newest) > 0 {
		n.since, n.newest = n.since+1, count
	}
	return n
}

// Keep says that the packet that has just come is to be measured. Those that were dropped before it
// only fill the gap that it shows, so a forged one cannot put the numbers out of order.
func (n *Numbers) Keep(count uint16) {
	by := ahead(count, n.kept)
	if by == 0 {
		return
	}
	if n.newest == count {
		n.since--
	}
	n.dropped += min(n.since, by-1)
	n.kept, n.since, n.newest = count, 0, count
}

// Own is a packet's number among those that were kept or lost.
func (n *Numbers) Own(count uint16) uint16 { return (count - n.dropped) % (1 << wire.StampCountBits) }
