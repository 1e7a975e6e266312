package route

import (
	"net/netip"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/seat"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// told is this party's own whereabouts, as last put out.
type told struct {
	where
	bytes []byte
	// at is when it last changed.
	at time.Duration
	// stale says that it may have changed since.
	stale bool

	// note is the copy for the coordinators, which is renewed far less often: at noteAt, if that is set.
	note              []byte
	noteVersion       uint64
	noteAt, lastNoted time.Duration
	// urgent counts the notes since the party was last not stranded.
	urgent uint8
}

// Note returns where this party listens, for meet.Note.Where, a version that
// rises when the coordinators should hear it again, and whether to keep asking them for news.
func (r *Router) Note() (where []byte, version uint64, wait bool) {
	// A party with a seat needs no news: whoever joins later will find it there.
	return r.told.note, r.told.noteVersion, (!r.seats.Known() || r.stranded()) && !r.left
}

// WantsList reports that a Hello should be answered at once, for its list of relays.
func (r *Router) WantsList() bool { return r.seats.WantsList() }

// stranded reports that there is no peer, or one that we have yet to meet, or have lost where no relay can help.
func (r *Router) stranded() bool {
	return !r.anyPeer(func(*peer) bool { return true }) || r.anyPeer(func(p *peer) bool {
		return p.lost != 0 && (!p.everOpen || r.Now >= p.lost+r.askAfter() && !r.listedAtHome(p))
	})
}

func (r *Router) listedAtHome(p *peer) bool {
	return p.has(func(w *path) bool {
		return w.relay != nil && w.link.Lanes.Has(w.Far.Lane) && w.link.Heard > p.alarm && !w.relay.Down(r.Now)
	})
}

// spread is the time over which news for the coordinators is spread. The more relays a party
// knows, the less a coordinator can add, and the more calls may have the same news at once.
func (r *Router) spread() time.Duration {
	n := time.Duration(len(r.seats.Order()))
	return n * n * time.Second / 3
}

// askAfter is how long a peer is lost before the coordinators are asked. It differs from party to party.
func (r *Router) askAfter() time.Duration {
	const least = 600 * time.Millisecond
	spread := r.spread()
	return least + spread/2 + time.Duration(r.config.Run>>1%1024)*spread/512
}

// redraft renews the whereabouts if they have changed.
func (r *Router) redraft() {
	t := &r.told
	var room [seat.MaxViews]seat.View
	lanes, relays := r.draftLanes(), r.seats.Views(room[:0], t.relays)
	if t.stale = false; t.version != 0 && lanes == t.lanes && slices.Equal(relays, t.relays) {
		return
	}
	if t.noteAt == 0 && (t.version == 0 || mattersToStrangers(&where{lanes: lanes, relays: relays}, &t.where)) {
		// After a failover, thousands of calls have news at once, and it is of use only to late joiners.
		t.noteAt = r.Now + seat.Jitter(r.config.Rand, time.Second, r.noteSpread())
	}
	t.where, t.at = where{run: r.config.Run, version: t.version + 1, lanes: lanes, relays: append(t.relays[:0], relays...)}, r.Now
	t.bytes = t.append(t.bytes[:0])
}

// tell renews the whereabouts, and the coordinators' copy when that is due.
func (r *Router) tell() {
	t := &r.told
	if t.stale {
		r.redraft()
	}
	if r.seats.Outdated() {
		t.noteVersion++
	}
	stranded := r.stranded()
	if !stranded {
		t.urgent = 0
	}
	if t.noteAt == 0 {
		return
	}
	if stranded {
		t.noteAt = t.lastNoted + r.noteGap()
	}
	if !r.Reached(t.noteAt) {
		return
	}
	// A change that has been undone since is no news.
	if noted, ok := parseWhere(t.note); ok && !mattersToStrangers(&t.where, &noted) {
		t.noteAt = 0
	} else {
		t.note, t.noteAt, t.lastNoted = slices.Clone(t.bytes), 0, r.Now
		t.urgent = seat.OneMore(t.urgent)
		// The version is the time, so that a party's next run carries on above this one.
		t.noteVersion = max(t.noteVersion+1, uint64(max(r.Now+r.epoch, 0).Milliseconds()))
	}
}

// noteSpread is how long a note may wait. A late joiner goes by the leader's, so the others' can wait longer.
func (r *Router) noteSpread() time.Duration {
	spread := r.spread()
	if r.anyPeer(func(p *peer) bool { return p.slot < r.config.Slot }) {
		spread *= 5
	}
	return max(spread, 3*time.Second)
}

// noteGap is the least time between a stranded party's notes. It doubles while that lasts:
// each note costs every coordinator a Hello from every party, and a full fleet strands thousands.
func (r *Router) noteGap() time.Duration {
	const free, longest = 4, 8 * time.Second
	gap := time.Duration(0)
	if r.told.urgent >= free {
		gap = min(250*time.Millisecond<<min(r.told.urgent-free, 5), longest)
	}
	if r.begun {
		gap = min(max(4*gap, time.Second), longest)
	}
	return gap
}

// mattersToStrangers reports a change in addresses, or in which relays are claimed or barred.
func mattersToStrangers(now, was *where) bool {
	for i, l := range now.lanes {
		if o := was.lanes[i]; l.exists != o.exists || l.life != o.life || l.public != o.public {
			return true
		}
	}
	// Where a party means to ask next is not worth a note, only where it is.
	return slices.ContainsFunc(now.relays, func(v seat.View) bool {
		old := seat.Find(was.relays, v.ID)
		return v.Invites && (old == nil || !old.Invites) || v.Barred && old != nil && old.Invites
	})
}

// draftLanes describes the lanes as they are.
func (r *Router) draftLanes() (lanes [wire.LanesPerParty]farLane) {
	for l := range r.eachLane {
		rtt := l.Least
		if was := r.told.lanes[l.index()]; was.rtt != 0 && was.life == l.life && rtt > was.rtt*3/4 {
			rtt = was.rtt
		}
		lanes[l.index()] = farLane{exists: true, life: l.life, tls: l.TLS, metered: l.metered, rtt: rtt, dead: r.seats.Dead(&l.Lane), bypasses: r.seats.Bypasses(), local: l.local, public: l.Public}
		if l.relayedOnly {
			lanes[l.index()].local, lanes[l.index()].public = netip.AddrPort{}, netip.AddrPort{}
		}
	}
	return lanes
}
