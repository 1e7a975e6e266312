package meet

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"strings"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A Holder stands for one device that holds one party's token. It is public, and its Hello's Device is not.
type Holder uint64

// HolderOf derives the holder, which is never 0.
func HolderOf(party string, device []byte) Holder {
	sum := sha256.Sum256(append([]byte("harborline holder\x00"+party+"\x00"), device...))
	return Holder(binary.BigEndian.Uint64(sum[:]) | 1)
}

// A Certificate is a coordinator's word that a public key is a party's, in one slot of one call.
//
//	holder(8) issued(4) expires(4) since(4) alias(4) version(8) signature(64) party ["/" signer ["/" role "/" rights "/" marks "/" name]]
//
// The marks are "r" for a recorder, and "t" for a telephone.
// A slash in the party is written as a backslash, which no party's name has.
type Certificate struct {
	Party  string
	Holder Holder
	// These are the token's, in seconds since the Unix epoch. Since is 0 if it has none.
	Issued, Expires, Since int64
	// Alias is a keyed hash of the name, by which a removal is recognised in a certificate that has none.
	Alias uint32 `json:"-"`
	// Granted is the roster's version of the grant.
	Granted Version `json:"-"`
	// Signer is the fingerprint of the backend's key that signed the token.
	Signer string `json:",omitempty"`
	// The Profile is never stored.
	Profile Profile `json:"-"`
}

// meetWithin, in seconds, lets a party that joined at its token's last moment finish its handshakes.
const meetWithin = 10

// GoodFor reports whether b's token has not expired, or had not at the time that the other's says the visit began.
func (b Certificate) GoodFor(other Certificate, now int64) bool {
	return now <= b.Expires+meetWithin || other.Since != 0 && other.Since < b.Expires && now <= b.Issued+int64(RemovalLife/time.Second)
}

// Meets reports whether two parties that have not met may do so now.
func (b Certificate) Meets(other Certificate, now int64) bool {
	return b.GoodFor(other, now) && other.GoodFor(b, now)
}

// Continues reports whether b's token is for the visit of an earlier party, which first joined at some second.
func (b Certificate) Continues(earlier Certificate, joined int64) bool {
	return b.Since != 0 && (earlier.Since == b.Since || joined >= b.Since)
}

// A Wearer is what a certificate is signed for, but does not carry: whoever checks it knows these already.
type Wearer struct {
	CallKey []byte
	Slot    wire.Slot
	Key     []byte
}

const certificateFields = 32

// ErrBadCertificate is returned for a certificate that no coordinator signed for its wearer.
var ErrBadCertificate = errors.New("the badge is not its wearer's")

func (w Wearer) signed(fields []byte, names string) []byte {
	b := append([]byte("harborline badge"), byte(w.Slot), byte(len(w.CallKey)), byte(len(w.Key)))
	return append(append(append(append(b, w.CallKey...), w.Key...), fields...), names...)
}

// Sign encodes the certificate.
func (b Certificate) Sign(signer ed25519.PrivateKey, w Wearer) []byte {
	out := binary.BigEndian.AppendUint64(nil, uint64(b.Holder))
	for _, t := range []int64{b.Issued, b.Expires, b.Since} {
		out = binary.BigEndian.AppendUint32(out, uint32(t))
	}
	out = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(out, b.Alias), uint64(b.Granted))
	b.Party = strings.ReplaceAll(b.Party, "/", `\`)
	names := strings.TrimSuffix(b.Party+"/"+b.Signer, "/")
	if p := b.Profile; p != (Profile{}) {
		marks := ""
		if p.Recorder {
			marks += "r"
		}
		if p.Telephone {
			marks += "t"
		}
		names = strings.Join([]string{b.Party, b.Signer, p.Role, string(p.Sends), marks, p.Name}, "/")
	}
	return append(append(out, ed25519.Sign(signer, w.signed(out, names))...), names...)
}

// Nameless is what a party shows first. It is enough to tell whether two may meet, so a former party learns no name.
func (b Certificate) Nameless() Certificate {
	b.Party, b.Profile = "", Profile{}
	return b
}

// ReadCertificate checks and decodes a certificate, which may be nameless.
func ReadCertificate(certificate, signer []byte, w Wearer) (Certificate, error) {
	if len(certificate) < certificateFields+ed25519.SignatureSize || len(signer) != ed25519.PublicKeySize {
		return Certificate{}, ErrBadCertificate
	}
	fields, signature := certificate[:certificateFields], certificate[certificateFields:][:ed25519.SignatureSize]
	names := string(certificate[certificateFields+ed25519.SignatureSize:])
	var parts [6]string
	copy(parts[:], strings.SplitN(names, "/", len(parts)))
	party, backend := strings.ReplaceAll(parts[0], `\`, "/"), parts[1]
	if party != "" && report.CheckParty("party", party) != nil || !ed25519.Verify(signer, w.signed(fields, names), signature) {
		return Certificate{}, ErrBadCertificate
	}
	return Certificate{
		Party: party, Holder: Holder(binary.BigEndian.Uint64(fields)),
		Issued: int64(binary.BigEndian.Uint32(fields[8:])), Expires: int64(binary.BigEndian.Uint32(fields[12:])),
		Since: int64(binary.BigEndian.Uint32(fields[16:])), Alias: binary.BigEndian.Uint32(fields[20:]), Signer: backend,
		Granted: Version(binary.BigEndian.Uint64(fields[24:])), Profile: Profile{
			Role: parts[2], Sends: Rights(parts[3]), Name: parts[5], NoPicture: w.Slot.Extra(),
			Recorder: strings.Contains(parts[4], "r"), Telephone: strings.Contains(parts[4], "t"),
		},
	}, nil
}
