package meet

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// A Notice only has a party say Hello, and a coordinator that has too much to do may not take it for a long time. So a removal's Notice is
// followed by the removal itself, with a MAC for each stay in the call. Only that stay and the coordinators have its key,
// so neither a relay nor another party can forge one. It names nobody but by the alias that relays are told already.
//
//	proof = count(1) {alias(4) at(4)}... {MAC(8)}...

const (
	// MostProved is how many removals one proof holds.
	MostProved = 4
	// RemovalKeySize is that of a Grant's RemovalKey.
	RemovalKeySize = 16

	provedSize, proofMACSize = 8, 8
)

// A Proved is a removal as a proof has it. Its Alias is 0 if the call was ended.
type Proved struct{ Alias, At uint32 }

// Prove returns the proof of the last few of some removals, for the stays that have some keys.
func Prove(removals []Proved, keys [][]byte) []byte {
	removals = removals[max(len(removals)-MostProved, 0):]
	proof := []byte{byte(len(removals))}
	for _, r := range removals {
		proof = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(proof, r.Alias), r.At)
	}
	said := len(proof)
	for _, key := range keys {
		proof = append(proof, proofMAC(key, proof[:said])...)
	}
	return proof
}

func proofMAC(key, said []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(said)
	return mac.Sum(nil)[:proofMACSize]
}

// AppendNotice appends the Notice of a notification, which any proof follows.
func AppendNotice(b []byte, h wire.Header, id uint32, proof []byte) []byte {
	return append(wire.AppendControl(b, h, wire.Notice{Why: wire.Notified, Cookie: wire.Cookie{Tag: id}}), proof...)
}

var noticeSize = len(AppendNotice(nil, wire.Header{}, 0, nil))

// MaxProof bounds the bytes of one, with room for twice the parties that a call has.
const MaxProof = 1 + MostProved*provedSize + 2*wire.Places*proofMACSize

// ReadProof returns the removals that a Notice's packet proves to the stay with a key, if any.
func ReadProof(key, packet []byte) (removals []Proved) {
	proof := packet[min(noticeSize, len(packet)):]
	if len(key) != RemovalKeySize || len(proof) == 0 || len(proof) < 1+int(proof[0])*provedSize {
		return nil
	}
	said, macs := proof[:1+int(proof[0])*provedSize], proof[1+int(proof[0])*provedSize:]
	own, ours := proofMAC(key, said), false
	for mac := range slices.Chunk(macs[:min(len(macs), MaxProof)], proofMACSize) { // or one packet would be a hundred guesses
		ours = ours || hmac.Equal(mac, own)
	}
	if !ours {
		return nil
	}
	for r := range slices.Chunk(said[1:], provedSize) {
		removals = append(removals, Proved{binary.BigEndian.Uint32(r), binary.BigEndian.Uint32(r[4:])})
	}
	return removals
}

// Refusal says why the wearer of a certificate is out of its call, if this puts it out.
func (p Proved) Refusal(b Certificate) Refusal {
	switch {
	case b.Issued > int64(p.At):
		return ""
	case p.Alias == 0:
		return CallEnded
	case p.Alias == b.Alias:
		return Removed
	}
	return ""
}

// Removal returns it as a Welcome would, given the certificates that a party knows. If none of them has its alias, it bars only by that.
func (p Proved) Removal(known []Certificate) Removal {
	r := Removal{At: int64(p.At), Alias: p.Alias}
	if p.Alias == 0 {
		return r
	}
	for _, b := range known {
		if b.Alias == p.Alias && b.Party != "" {
			r.Party = b.Party
			return r.Veiled()
		}
	}
	r.Party = string(veil)
	return r
}
