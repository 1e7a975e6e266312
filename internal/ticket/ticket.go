// Package ticket lets any relay admit a party without asking a coordinator.
//
// Coordinators and relays share a fleet key. A coordinator issues a ticket,
// which travels in the clear, and a secret, which only the party gets. A relay
// derives the secret again from the ticket, and both sides derive their packet
// keys from it, so a party can sign media before it has been admitted.
package ticket

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/harborline/harborline/internal/wire"
)

// MaxCall bounds the name of a call, in bytes.
const MaxCall = 255

// LastExpiry is the latest that a ticket can say: early in 2106.
const LastExpiry = math.MaxUint32 * time.Second

// A ticket is: key id(1) expiry(4) seat(4) slot(1) call name, tag(8).
const (
	fixedSize  = 10
	tagSize    = 8
	secretSize = 32
)

// Purposes keep the derived keys apart.
const (
	forTag byte = iota
	forPass
	forSeat
	forRelay
	forCookie
)

// Why a ticket is not accepted.
var (
	ErrMalformed = errors.New("malformed ticket")
	ErrForged    = errors.New("ticket is not signed by a known fleet key")
)

// A Ticket entitles one party of one call to a seat at any relay.
type Ticket struct {
	Call string
	Seat uint32
	Slot wire.Slot
	// Expiry, since the Unix epoch, should outlast the call: failover needs the
	// ticket when no coordinator can be reached. It is kept in whole seconds.
	Expiry time.Duration
}

// A FleetKey is shared by coordinators and relays.
type FleetKey struct {
	id  uint8
	key wire.Key
}

// NewFleetKey derives the key, and its id, from a random secret of any length.
func NewFleetKey(secret []byte) FleetKey {
	sum := sha256.Sum256(append([]byte("harborline fleet key"), secret...))
	return FleetKey{id: sum[16], key: wire.KeyFrom(sum[:])}
}

// Issue returns what a meet.Welcome carries. The call's name must fit MaxCall.
func (k FleetKey) Issue(t Ticket) (ticket, secret []byte) {
	pass := wire.Pass{KeyID: k.id, Expiry: uint32(min(t.Expiry, LastExpiry) / time.Second)}
	ticket = append(appendFixed(nil, pass, t.Seat, t.Slot), t.Call...)
	ticket = binary.BigEndian.AppendUint64(ticket, k.key.Derive(forTag, ticket)[0])
	secret = k.key.Derive(forPass, ticket[:fixedSize]).Append(nil)
	return ticket, k.key.Derive(forSeat, ticket).Append(secret)
}

func appendFixed(b []byte, p wire.Pass, seat uint32, slot wire.Slot) []byte {
	b = binary.BigEndian.AppendUint32(append(b, p.KeyID), p.Expiry)
	return append(binary.BigEndian.AppendUint32(b, seat), byte(slot))
}

// parse reads a ticket without checking its tag.
func parse(b []byte) (Ticket, wire.Pass, error) {
	if len(b) < fixedSize+tagSize || len(b) > fixedSize+MaxCall+tagSize || b[9] >= wire.MaxParties {
		return Ticket{}, wire.Pass{}, ErrMalformed
	}
	pass := wire.Pass{KeyID: b[0], Expiry: binary.BigEndian.Uint32(b[1:])}
	return Ticket{
		Call:   string(b[fixedSize : len(b)-tagSize]),
		Seat:   binary.BigEndian.Uint32(b[5:]),
		Slot:   wire.Slot(b[9]),
		Expiry: time.Duration(pass.Expiry) * time.Second,
	}, pass, nil
}

// atRelay narrows half of a secret to one relay and one run of the party.
func atRelay(k wire.Key, relay string, run uint64) wire.Key {
	var buf [8 + wire.MaxName]byte
	return k.Derive(forRelay, append(binary.BigEndian.AppendUint64(buf[:0], run), relay...))
}
