package relay

import (
	"net/netip"

	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/sys/ration"
)

// browsers counts the parties in them. Each has a session, and the operator declares how many there may be.
type browsers struct {
	taken    int
	bySource map[netip.Addr]int
}

// refusesBrowser says why a slot's lane cannot be at a peer, if that would be one more party in a browser.
// It keeps a reserve for failover, and one address to its share, as is done for calls.
func (r *Relay) refusesBrowser(s *seat, slot wire.Slot, at Peer, p wire.Priority) table.Cause {
	if !at.Browser || s.browsers[slot].IsValid() {
		return ""
	}
	source := ration.Source(at.Addr.Addr())
	if r.rations(source) && r.browsers.bySource[source] >= r.shareOf(r.config.Web.Seats) {
		return table.OverShare
	}
	return r.standing.Load().refusesBrowser(p)
}

// countBrowser follows a change in a slot's lanes. The caller holds both locks.
func (r *Relay) countBrowser(s *seat, slot wire.Slot) {
	var source netip.Addr
	for m := (s.seated | s.listening) & slot.Lanes(); m != 0; m &= m - 1 {
		if peer := s.lane(first(m)).peer; peer.Browser {
			source = ration.Source(peer.Addr.Addr())
		}
	}
	r.browsers.add(s.browsers[slot], -1)
	r.browsers.add(source, 1)
	s.browsers[slot] = source
}

func (b *browsers) add(source netip.Addr, n int) {
	if !source.IsValid() {
		return
	}
	if b.bySource == nil {
		b.bySource = map[netip.Addr]int{}
	}
	b.taken += n
	if b.bySource[source] += n; b.bySource[source] == 0 {
		delete(b.bySource, source)
	}
}

// Browsers returns how many parties in browsers are seated.
func (r *Relay) Browsers() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.browsers.taken
}

func (r *Relay) web() *table.Web {
	if r.config.Web.Seats == 0 {
		return nil
	}
	web := r.config.Web
	web.Taken = r.browsers.taken
	return &web
}
