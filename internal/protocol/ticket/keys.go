package ticket

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/dchest/siphash"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// The fleet key is in parts, and a relay holds only the few that its id selects. A ticket's
// secret is one MAC of the ticket under each part. This is the multicast authentication of
// Canetti and others (Infocom 1999); docs/security.md says how many stolen relays it withstands.
const (
	allParts  = 64
	heldParts = 12
	// wordSize withstands a search. A stolen relay can have a party sign for a made-up id, of whose words it lacks only one.
	wordSize   = 8
	secretSize = allParts * wordSize
)

// Purposes keep the derived keys apart.
const (
	forPart byte = iota
	forPass
	forSeat
	forCookie
)

// A FleetKey issues tickets. Only coordinators hold it.
type FleetKey struct {
	id    uint8
	parts *[allParts]wire.Key
	// Rotations counts the keys before this one. Its tickets last as many seconds longer, so that a party takes one for a renewal of theirs.
	Rotations uint8
}

// NewFleetKey derives the key, and its id, from a random secret of any length.
func NewFleetKey(secret []byte) FleetKey {
	sum := sha256.Sum256(append([]byte("harborline fleet key"), secret...))
	k := FleetKey{id: sum[16], parts: new([allParts]wire.Key)}
	for i := range k.parts {
		k.parts[i] = wire.KeyFrom(sum[:]).Derive(forPart, []byte{byte(i)})
	}
	return k
}

// A RelayKey checks tickets at one relay, and is of no use at any other.
type RelayKey struct {
	ID    uint8               `json:"id"`
	Parts [heldParts]wire.Key `json:"parts"`
}

// For returns the key of the relay with this id.
func (k FleetKey) For(relay string) RelayKey {
	held := RelayKey{ID: k.id}
	for i, part := range partsOf(relay) {
		held.Parts[i] = k.parts[part]
	}
	return held
}

// partsOf draws a relay's parts, all different, from the hash of its id.
func partsOf(relay string) (parts [heldParts]uint8) {
	var taken uint64
	for n, sum := 0, sha256.Sum256([]byte(relay)); ; sum = sha256.Sum256(sum[:]) {
		for _, b := range sum {
			if part := b % allParts; taken&(1<<part) == 0 {
				parts[n], taken, n = part, taken|1<<part, n+1
			}
			if n == heldParts {
				return parts
			}
		}
	}
}

func appendWord(b []byte, part wire.Key, summary *[fixedSize + 8]byte) []byte {
	return binary.BigEndian.AppendUint64(b, siphash.Hash(part[0], part[1], summary[:]))
}

func (k *RelayKey) pairKey(p wire.Pass, seat uint32, slot wire.Slot) wire.Key {
	var known [heldParts * wordSize]byte
	signed, words := summary(p, seat, slot), known[:0]
	for _, part := range k.Parts {
		words = appendWord(words, part, &signed)
	}
	return pairKey(known)
}

// pairKey is what one ticket's bearer and one relay share: a hash of the words that both know.
func pairKey(known [heldParts * wordSize]byte) wire.Key {
	sum := sha256.Sum256(known[:])
	return wire.KeyFrom(sum[:])
}

// passKey signs what needs no seat.
func passKey(seat wire.Key) wire.Key { return seat.Derive(forPass, nil) }

// seatKey is for one run of the party.
func seatKey(pair wire.Key, run uint64) wire.Key {
	var buf [8]byte
	return pair.Derive(forSeat, binary.BigEndian.AppendUint64(buf[:0], run))
}
