package report

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A stay signs its reports with a key that it makes as it dials, and its id is a hash of that key. So whatever holds the id
// pins the key, and a signature is checked with nothing that a coordinator could lose or a thief could steal.
//
// The id must also say that a signature is due, since earlier releases' ids are random. So a nonce is sought with which it
// ends in signingMark, as in RFC 3972. That takes 4,096 hashes, and a forger must still match all 64 bits.
const signingMask, signingMark = 0xfff, 0xace

// SignatureMark joins a report's signature to the token that files it. No token can hold it.
const SignatureMark = "~"

// Signs reports whether an id is of the kind that a Key has.
func Signs(stay uint64) bool { return stay&signingMask == signingMark }

// Keyless makes any number the id of a stay that does not sign. It keeps the Tag.
func Keyless(stay uint64) uint64 {
	if Signs(stay) {
		return stay + 1
	}
	return stay
}

// StayOf returns the stay that an ID names, or 0, and the ID of that stay's last report.
func StayOf(id string) (stay uint64, last string) {
	if !strings.Contains(id, StayMark) {
		return 0, id
	}
	at := strings.LastIndexByte(id, '-') + 1
	name, _, _ := strings.Cut(id[at:], ".")
	stay, _ = strconv.ParseUint(name, 16, 64)
	return stay, id[:at] + name
}

// Dated completes a report for the token that is to file it, given its iat.
func (r Report) Dated(issued time.Time) Report {
	// No call starts before its token was made. Without this, a clock that is
	// weeks behind would have the report refused as too old.
	if r.Started.Before(issued) {
		r.Started = issued.UTC()
	}
	if r.Stay != "" {
		r.Issued = issued.Unix()
	}
	return r
}

// Canonical returns the bytes that are stored and signed, which are equal for equal reports.
// A new field must be left out while it is empty, or signatures that wait in outboxes would no longer match.
func (r Report) Canonical() ([]byte, error) {
	if r.Started = r.Started.UTC(); r.Ledgers == nil {
		r.Ledgers = []Ledger{}
	}
	return json.Marshal(r)
}

// A Digest is the SHA-256 of a report's Canonical bytes.
type Digest = [sha256.Size]byte

// A signature has the digest in it, so that it can be checked before a body is read.
type signature struct {
	Public [ed25519.PublicKeySize]byte
	Nonce  uint32
	Digest Digest
	Proof  [ed25519.SignatureSize]byte
}

func (s *signature) stay(call, party string) uint64 {
	b := append(append(make([]byte, 0, 256), "harborline stay\x00"...), s.Public[:]...)
	b = append(append(append(binary.BigEndian.AppendUint32(b, s.Nonce), call...), '/'), party...)
	sum := sha256.Sum256(b)
	return binary.BigEndian.Uint64(sum[:])
}

func (s *signature) message(id string) []byte {
	return slices.Concat([]byte("harborline report\x00"), s.Digest[:], []byte(id))
}

// A Key is one stay's. It is never saved or sent.
type Key struct {
	// Stay is the id that goes with it.
	Stay    uint64
	private ed25519.PrivateKey
	blank   signature
}

// NewKey makes the key of a party's next stay in a call. Give it crypto/rand's Reader, which never fails.
func NewKey(random io.Reader, call, party string) *Key {
	var seed [ed25519.SeedSize]byte
	io.ReadFull(random, seed[:])
	k := &Key{private: ed25519.NewKeyFromSeed(seed[:])}
	copy(k.blank.Public[:], k.private.Public().(ed25519.PublicKey))
	for !Signs(k.Stay) {
		k.blank.Nonce++
		k.Stay = k.blank.stay(call, party)
	}
	return k
}

// Sign returns the signature of a report or a part, which must not change afterwards.
func (k *Key) Sign(r Report) string {
	var read Report // as a coordinator will have it: JSON replaces bytes that are not UTF-8
	text, _ := json.Marshal(r)
	json.Unmarshal(text, &read) // what cannot be encoded cannot be sent either
	text, _ = read.Canonical()
	s := k.blank
	s.Digest = sha256.Sum256(text)
	return k.seal(s, s.message(r.ID()))
}

func (k *Key) seal(s signature, message []byte) string {
	copy(s.Proof[:], ed25519.Sign(k.private, message))
	b, _ := binary.Append(nil, binary.BigEndian, s)
	return base64.RawURLEncoding.EncodeToString(b)
}

// Verify reports whether the stay that an ID names made a signature, for that ID. If so, the digest is of what it signed.
func Verify(id, text string) (Digest, bool) {
	s, ok := parseSignature(text)
	stay, _ := StayOf(id)
	call, party := Split(id)
	return s.Digest, ok && s.isBy(call, party, stay, s.message(id))
}

func parseSignature(text string) (s signature, ok bool) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(b) != binary.Size(s) {
		return s, false
	}
	binary.Decode(b, binary.BigEndian, &s)
	return s, true
}

func (s *signature) isBy(call, party string, stay uint64, message []byte) bool {
	return Signs(stay) && s.stay(call, party) == stay && ed25519.Verify(s.Public[:], message, s.Proof[:])
}
