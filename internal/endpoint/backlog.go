package endpoint

import (
	"net/netip"
	"time"

	"github.com/harborline/harborline/internal/endpoint/peers"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// sleptSince reports whether this party has slept since some time. It may not have been polled since it woke.
func (e *Endpoint) sleptSince(now, since time.Duration) bool {
	return since < e.timing.woke || now-e.port.now > peers.FrozenFor
}

// sleptOn reports that the time which we would echo to a run is from before a sleep of ours. It would take that for a queue.
func (e *Endpoint) sleptOn(now time.Duration, r *peers.Run) bool {
	most, known := r.Lead.Most(now)
	justWoke := e.timing.woke != 0 && now < e.timing.woke+peers.JammedBy
	return justWoke && known && r.Echo.Sent-most < e.timing.woke-peers.JammedBy/2
}

// A backlog is a queue on one of our own networks, as the round trips to the cluster show it.
type backlog struct {
	peers.Trickle
	passedAt map[netip.AddrPort]time.Duration
}

func (e *Endpoint) noteBacklog(t route.RoundTrip) {
	if t.Returned-t.Sent <= peers.JammedBy {
		delete(e.backlogs, t.Network)
		return
	}
	if e.backlogs[t.Network] == nil {
		e.backlogs[t.Network] = &backlog{passedAt: map[netip.AddrPort]time.Duration{}}
	}
	e.backlogs[t.Network].Behind(t.Returned-e.dialled, t.Returned-t.Sent)
}

// holds reports whether a request to a relay is to be dropped, since it and its answer would only feed that queue.
func (e *Endpoint) holds(now time.Duration, d wire.Datagram) bool {
	b := e.backlogs[d.Network]
	if b == nil || now >= b.Until {
		return false
	}
	if wire.Type(d.Data[0]) == wire.TypeDigestAsk || now < b.passedAt[d.Addr]+b.Every { // the first would take the probes' turns
		return true
	}
	b.passedAt[d.Addr] = now
	return false
}
