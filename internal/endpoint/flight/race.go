package flight

import (
	"slices"

	"github.com/harborline/harborline/internal/endpoint/route"
)

// raceLasts is how long a packet's times are of use. It is well within the span of their wrapping milliseconds.
const raceLasts = 5.0

// A race shows that a relay's path has become longer than the direct one. Reports take many seconds to tell that from
// a queue in an access link. But such a queue keeps the peer's packets in order, and a longer way lets the direct ones overtake.
type race struct {
	// The peer's last packet by the path came at at. It was sent at sent by the peer's clock, which then trailed ours by trails.
	at           Seconds
	sent, trails uint16
	// length is the path's, as of when it was last overtaken, or less if it has been quicker since.
	length Seconds
	// misled says that it has been too long since media last went by it. Its probes will have taken the longer way for a thin leg.
	misled bool
}

func (r *race) lost() bool { return r.length >= longestServing }

// Race notes when a packet from a peer was sent, in its wrapping milliseconds.
func (l *Log) Race(now Seconds, by route.Path, sent uint16) {
	paths := l.peers[by.Far.Lane.Slot()].paths
	i := slices.IndexFunc(paths, func(p *Path) bool { return p.Path == by })
	if i < 0 {
		return
	}
	r := &paths[i].race
	r.at, r.sent, r.trails = now, sent, uint16(int64(now*1000))-sent
	for _, direct := range paths {
		if d := &direct.race; paths[i].Bypasses(direct) && d.at > 0 && now-d.at < raceLasts {
			length := direct.Length + float64(int16(r.trails-d.trails))/1000
			if r.length = min(r.length, length); int16(d.sent-sent) > 0 {
				r.length = length
			}
		}
	}
}

// took takes the time that a packet of ours took by the path. A peer that only watches sends nothing by an idle one.
func (r *race) took(sent, took Seconds) {
	if sent > r.at+raceLasts/2 {
		r.length = min(r.length, took)
	}
}
