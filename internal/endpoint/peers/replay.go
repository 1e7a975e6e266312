package peers

import (
	"slices"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// replayBlocks of 64 counters cover 3 s at full rate, more than two paths can differ by.
const replayBlocks = 32

// A replayWindow accepts each counter once, in the manner of RFC 6479.
type replayWindow struct {
	newest uint32
	seen   [replayBlocks]uint64
}

func (w *replayWindow) accept(counter uint32) bool {
	block, top := counter/64, w.newest/64
	if block+replayBlocks <= top {
		return false
	}
	for b := top + 1; b <= min(block, top+replayBlocks); b++ {
		w.seen[b%replayBlocks] = 0
	}
	w.newest = max(w.newest, counter)
	bits, bit := &w.seen[block%replayBlocks], uint64(1)<<(counter%64)
	fresh := *bits&bit == 0
	*bits |= bit
	return fresh
}

type windowsByType [wire.Presence - wire.Media + 1]replayWindow

// laneWindows are the windows of the packets that come by one of our lanes.
type laneWindows struct {
	network string
	tls     bool
	byType  windowsByType
}

// window returns the window for a packet. A relay may copy Media and Feedback to each of our lanes, and each copy
// measures its own downlink, so they pass once by each. Nothing in them has an effect twice. A Presence passes only once.
func (r *Run) window(t wire.Type, d wire.Datagram) *replayWindow {
	if t == wire.Presence {
		d = wire.Datagram{}
	}
	i := slices.IndexFunc(r.windows, func(w laneWindows) bool { return w.network == d.Network && w.tls == d.TLS })
	if i < 0 {
		i, r.windows = len(r.windows), append(r.windows, laneWindows{network: d.Network, tls: d.TLS})
	}
	return &r.windows[i].byType[t-wire.Media]
}
