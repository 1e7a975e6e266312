// Package wire is what travels between parties and relays: a clear header that
// a relay can check and act on, and a body that only the parties can open.
// docs/protocol.md tells the whole story.
//
// Throughout the project, `now` is a time.Duration since the Unix epoch by the
// caller's own steady clock: it never steps, but it may be wrong and may drift.
package wire

import (
	"encoding/binary"
	"errors"
	"net/netip"
)

// Sizes, in bytes.
const (
	HeaderSize = 16
	// BaseDatagram fits the smallest IPv6 MTU, 1280, even inside the RTP that a browser wraps it in.
	BaseDatagram = 1140
	// MaxDatagram is for Media, on a path that has passed one. Over IPv4 it fits the 1,420 of WireGuard, and of most mobile networks.
	MaxDatagram = 1392
	// IPOverhead is what IPv4 and UDP add to a datagram, and in a browser its envelope.
	IPOverhead = 28 + envelopeSize
)

// Limits of a call.
const (
	// Places is how many slots there are. Size by it whatever is kept for each sender or receiver.
	Places = 2 * MainPlaces
	// MainPlaces are the first slots, whose parties may send pictures. The rest are extra: see wide.go.
	MainPlaces    = 4
	LanesPerParty = 4
)

// A Type is a packet's first byte: the protocol version, then what it is.
type Type byte

// Version is the high three bits of every Type.
const Version Type = 0x80

// Packets between parties. Their bodies are sealed, and a relay only copies them.
const (
	// Media carries frames, repair and probes.
	Media = Version | iota
	// Feedback says what arrived and when.
	Feedback
	// Presence says where a party listens, exchanges clocks, and is a sign of life.
	Presence
)

// Late reports whether t tells a sender whether, when or how much of its
// traffic arrived. These are the packets that a scenario's feedback_delay holds.
func (t Type) Late() bool { return t == Feedback || t == TypeProbeReply || t == TypeGaugeReply }

// Sealed reports whether t travels from party to party.
func (t Type) Sealed() bool { return t >= Media && t <= Presence }

// A Slot is a party's place in its call, from 0. A coordinator assigns it.
type Slot uint8

// A Lane is one way to reach one party: a network and a transport on it.
type Lane uint8

// NewLane returns a party's nth lane.
func NewLane(s Slot, n int) Lane { return Lane(int(s)*LanesPerParty + n) }

// Lanes returns the set of all a party's lanes.
func (s Slot) Lanes() Mask { return (1<<LanesPerParty - 1) << NewLane(s, 0) }

// Slot returns the party that owns the lane.
func (l Lane) Slot() Slot { return Slot(l / LanesPerParty) }

// Mask returns the set that holds only l.
func (l Lane) Mask() Mask { return 1 << l }

// A Mask is a set of lanes.
type Mask uint32

// Has reports whether l is in the set.
func (m Mask) Has(l Lane) bool { return m&l.Mask() != 0 }

// A Header starts every packet. All of it is big-endian:
//
//	type(1) from(1) to(2) seat(4) counter(4) mac(4)
type Header struct {
	Type Type
	From Lane
	To   Mask
	// Seat names the call. It comes from the ticket, so it is the same at every
	// relay and media can follow a request for admission without waiting.
	Seat uint32
	// Counter rises by one with each sealed packet of a Type that a party sends,
	// on whatever path. It is the nonce, the replay guard and what feedback names.
	Counter uint32
	// SoundAlone tells a relay that a Media packet holds nothing but sound. See MarkSound.
	SoundAlone bool
}

// soundBit is in the byte that has the sender's lane.
const soundBit = 0x40

// MarkSound sets SoundAlone in a Media packet that is sealed, and that has yet to be signed for a relay which offers feature.SoundMark.
// The relay's stamp clears it, so that the seal holds again for a receiver of any release.
func MarkSound(packet []byte) { packet[1] |= soundBit }

// macOffset is where the relay's MAC sits. It is zero on a direct path.
const macOffset = 12

// ErrMalformed is returned for bytes that are not a packet of this version.
var ErrMalformed = errors.New("malformed packet")

// Append appends the header, with an empty MAC. Of To it has only the main places: see Widen.
func (h Header) Append(b []byte) []byte {
	b = append(b, byte(h.Type), byte(h.From)|bit(h.SoundAlone)*soundBit)
	b = binary.BigEndian.AppendUint16(b, uint16(h.To))
	b = binary.BigEndian.AppendUint32(b, h.Seat)
	b = binary.BigEndian.AppendUint32(b, h.Counter)
	return append(b, 0, 0, 0, 0)
}

// SetSeat changes the seat's number in a packet that has a header. No seal covers it.
func SetSeat(packet []byte, seat uint32) { binary.BigEndian.PutUint32(packet[4:], seat) }

// ParseHeader reads the header of a packet. It checks no MAC.
func ParseHeader(b []byte) (Header, error) {
	if len(b) < HeaderSize || Type(b[0])&0xe0 != Version {
		return Header{}, ErrMalformed
	}
	from, soundAlone := b[1]&^(soundBit|wideBit), b[1]&soundBit != 0
	if from >= Places*LanesPerParty || soundAlone && Type(b[0]) != Media {
		return Header{}, ErrMalformed
	}
	to := Mask(binary.BigEndian.Uint16(b[2:]))
	if b[1]&wideBit != 0 {
		if !Type(b[0]).Sealed() || len(b) < HeaderSize+TagSize+TrailerSize {
			return Header{}, ErrMalformed
		}
		to |= extraLanes(binary.BigEndian.Uint16(b[len(b)-TrailerSize:]))
	} else if from >= mainLanes && !Type(b[0]).Sealed() {
		to <<= mainLanes
	}
	return Header{
		Type:    Type(b[0]),
		From:    Lane(from),
		To:      to,
		Seat:    binary.BigEndian.Uint32(b[4:]),
		Counter: binary.BigEndian.Uint32(b[8:]),

		SoundAlone: soundAlone,
	}, nil
}

// Unmapped returns an IPv4 address that a socket gave in IPv6's form as plain IPv4, so that the two compare equal.
func Unmapped(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }

// A Datagram is a packet as a party's driver sees it.
type Datagram struct {
	// Network names the local interface that it leaves by or came in on.
	Network string
	// Addr is the other end.
	Addr netip.AddrPort
	// Addr6 is set on one that goes to a relay with two addresses. The driver may use either, but gives all that comes back as from Addr.
	Addr6 netip.Addr
	// TLS carries it on a TLS connection to Addr, opened on first use, in place of UDP.
	TLS bool
	// Thrifty keeps that to one connection, since more cost their handshakes and more acknowledgements.
	Thrifty bool
	// Switched marks the answer at which the driver took to the other address family.
	Switched bool
	Data     []byte
}
