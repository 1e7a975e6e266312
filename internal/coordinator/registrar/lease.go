package registrar

import (
	"crypto/hmac"
	"encoding/binary"
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/ticket"
)

// A ticket is current until its token expires. A stay that goes on for longer has it renewed at each check-in, for as long as
// it holds its place. With the new ticket comes a lease, by which any registrar can tell that the stay has not been over for days.
//
//	lease = until(4) mac(8)

const (
	// renewWithin leaves a party a whole check-in to miss.
	renewWithin = 2 * meet.CheckInEvery
	leaseFor    = renewWithin + time.Minute
)

func leaseOf(secret []byte, who Caller, h meet.Hello, until time.Duration) []byte {
	b := binary.BigEndian.AppendUint32(nil, uint32(seconds(min(until, ticket.LastExpiry))))
	return append(b, placeMAC(secret, append([]byte("lease"), b...), who, h)...)
}

// currentUntil returns the end of the lease that a Hello shows, or its token's if that is later.
func (d *Registrar) currentUntil(who Caller, h meet.Hello) time.Duration {
	if len(h.Lease) >= 4 {
		until := time.Duration(binary.BigEndian.Uint32(h.Lease)) * time.Second
		if hmac.Equal(h.Lease, leaseOf(d.config.Secret, who, h, until)) {
			return max(until, who.Expires)
		}
	}
	return who.Expires
}

// renewalDue is always so once the fleet key has been rotated, since a Hello does not say which key made its ticket.
func (d *Registrar) renewalDue(now time.Duration, who Caller, h meet.Hello) bool {
	if h.Leaving || h.Left {
		return false
	}
	return d.config.Fleet.Rotations > 0 || d.currentUntil(who, h) < now+renewWithin
}

func (d *Registrar) renew(now time.Duration, who Caller, h meet.Hello, p roster.Place) *meet.Renewal {
	r := &meet.Renewal{Lease: leaseOf(d.config.Secret, who, h, now+leaseFor)}
	r.Ticket, r.Secret = d.ticket(who, h, p, max(now+leaseFor, who.Expires))
	return r
}

func (d *Registrar) ticket(who Caller, h meet.Hello, p roster.Place, until time.Duration) (_, secret []byte) {
	until += time.Duration(p.Returns) * time.Second // a party that returns to its slot shows this as it does a renewal, so it must end later
	t := ticket.Ticket{
		Call: d.Alias(who.Call), Seat: visit{who.Call, p.Visit}.seat(d.config.Secret), Slot: p.Slot, Version: uint64(p.Version),
		Expiry: min(until+ticket.Grace, ticket.LastExpiry), Token: d.token(who.Call, who.Party, seconds(who.Issued)),
	}
	binary.BigEndian.PutUint64(t.Holder[:], uint64(meet.HolderOf(who.Party, h.Device)))
	return d.config.Fleet.Issue(t)
}
