package relay

import (
	"net/netip"

	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/sys/ration"
)

// browsers counts the parties in them. A browser's packets cost the relay several times what the
// kernel's path does, so each is counted under a limit of their own, besides the seat that its call holds.
type browsers struct {
	taken    int
	bySource map[netip.Addr]int
}

// roomForBrowser keeps a reserve for failover, and one address to its share, as is done for calls.
func (r *Relay) roomForBrowser(from Peer, p wire.Priority) bool {
	limit, source := r.config.Web.Seats, ration.Source(from.Addr.Addr())
	if share := r.config.AddressShare; share > 0 && !source.IsLoopback() && r.browsers.bySource[source] >= max(int(share*float64(limit)), fewSeats) {
		return false
	}
	return table.Web{Seats: limit, Taken: r.browsers.taken}.Admits(table.Purpose(p)) > 0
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
