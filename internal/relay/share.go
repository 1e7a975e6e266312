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

// A holding is what an account has.
type holding struct {
	calls  int
	booked Cost
}

// rations reports whether an address is held to a share. This machine's own programs are not.
func (r *Relay) rations(source netip.Addr) bool {
	return 0 < r.config.AddressShare && r.config.AddressShare < 1 && !source.IsLoopback()
}

// shareOf returns how many of some seats one address may have.
func (r *Relay) shareOf(seats int) int {
	return max(int(r.config.AddressShare*float64(seats)), fewSeats)
}

// charge counts a new seat against the address that opens it, unless that has had its share of the seats or of the budget.
func (r *Relay) charge(s *seat, from Peer) bool {
	source := ration.Source(from.Addr.Addr())
	if !r.rations(source) {
		return true
	}
	load := r.Load()
	a, limit := account{source: source}, r.shareOf(load.Most())
	if reserve := load.Reserved(); r.calls >= load.Most()-reserve {
		a, limit = account{source: source, reserve: true}, max(int(r.config.AddressShare*float64(reserve)), 1)
	}
	held := r.opened[a]
	if share, _ := r.budget.share(held.booked); held.calls >= limit || held.calls >= fewSeats && share >= r.budgetShare(from) {
		return false
	}
	r.opened[a], s.charged = holding{held.calls + 1, held.booked}, a
	return true
}

// budgetShare returns the part of the budget past which a peer's address opens no more seats. A firewall that allows only TCP makes
// every call many times dearer. So such a peer may have up to twice the share, while it leaves as much for others' new calls as it holds.
func (r *Relay) budgetShare(from Peer) float64 {
	share := r.config.AddressShare
	if !from.TLS {
		return share
	}
	taken, _ := r.budget.share(r.budget.used().full.plus(float64(r.config.Reserve), r.budget.seat.full))
	return min(max(share, 1-taken), 2*share)
}

// recharge follows a change in the cost of one of an account's seats.
func (r *Relay) recharge(a account, change Cost) {
	if held, ok := r.opened[a]; ok {
		r.opened[a] = holding{held.calls, held.booked.plus(1, change)}
	}
}

// chargeListener is charge for the first lane of a call to leave its address.
func (r *Relay) chargeListener(seat uint32, from Peer) bool {
	places, a := listenersPerSeat*r.config.Most(), account{source: ration.Source(from.Addr.Addr()), listens: true}
	if len(r.listeners) >= places {
		return false
	}
	if !r.rations(a.source) {
		return true
	}
	if r.opened[a].calls >= r.shareOf(places) {
		return false
	}
	r.opened[a], r.listening[seat] = holding{calls: r.opened[a].calls + 1}, a
	return true
}

func (r *Relay) refundListener(seat uint32) {
	r.refund(r.listening[seat])
	delete(r.listening, seat)
}

func (r *Relay) refund(a account) {
	if held := r.opened[a]; held.calls > 1 {
		r.opened[a] = holding{held.calls - 1, held.booked}
	} else {
		delete(r.opened, a)
	}
}
