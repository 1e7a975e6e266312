package relay

import (
	"net/netip"

	"github.com/harborline/harborline/internal/sys/ration"
)

const (
	// DefaultAddressShare leaves a hospital or a carrier a quarter of every relay.
	DefaultAddressShare = 0.25
	// fewSeats may always be opened by one address, so that one clinic can use a small relay.
	fewSeats = 16
)

// An account counts the seats that one address has opened, either in the reserve or outside it, or the calls that it has listened for.
// Anyone can claim a failover, so that claim alone must not get the whole reserve.
type account struct {
	source  netip.Addr
	reserve bool
	listens bool
}

// charge counts a new seat against the address that opens it, unless that has had its share.
// This machine's own programs are not rationed.
func (r *Relay) charge(s *seat, from Peer) bool {
	share, source := r.config.AddressShare, ration.Source(from.Addr.Addr())
	if share == 0 || share >= 1 || source.IsLoopback() {
		return true
	}
	load := r.Load()
	a, limit := account{source: source}, max(int(share*float64(load.Capacity)), fewSeats)
	if r.calls >= load.Capacity-load.Reserve {
		a, limit = account{source: source, reserve: true}, max(int(share*float64(load.Reserve)), 1)
	}
	if r.opened[a] >= limit {
		return false
	}
	r.opened[a]++
	s.charged = a
	return true
}

// chargeListener is charge for the first lane of a call to leave its address.
func (r *Relay) chargeListener(seat uint32, from Peer) bool {
	share, places, a := r.config.AddressShare, listenersPerSeat*r.config.Capacity, account{source: ration.Source(from.Addr.Addr()), listens: true}
	if len(r.listeners) >= places {
		return false
	}
	if share == 0 || share >= 1 || a.source.IsLoopback() {
		return true
	}
	if r.opened[a] >= max(int(share*float64(places)), fewSeats) {
		return false
	}
	r.opened[a]++
	r.listening[seat] = a
	return true
}

func (r *Relay) refundListener(seat uint32) {
	r.refund(r.listening[seat])
	delete(r.listening, seat)
}

func (r *Relay) refund(a account) {
	if r.opened[a]--; r.opened[a] <= 0 {
		delete(r.opened, a)
	}
}

// OverShare counts the calls that were refused because their address had had its share.
func (r *Relay) OverShare() uint64 { return r.overShare.Load() }
