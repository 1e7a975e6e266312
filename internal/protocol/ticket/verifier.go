package ticket

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// A Verifier checks tickets, passes and cookies for one relay. It never changes,
// so it is safe for concurrent use.
type Verifier struct {
	keys   []RelayKey
	cookie wire.Key
}

// NewVerifier accepts tickets under any of the keys, so that the fleet key can be
// rotated. There must be at least one.
func NewVerifier(keys ...RelayKey) *Verifier {
	var all []byte
	for _, part := range keys[0].Parts {
		all = part.Append(all)
	}
	sum := sha256.Sum256(all)
	return &Verifier{keys: keys, cookie: wire.KeyFrom(sum[:])}
}

// Join checks a Join's ticket and MAC, but not its expiry, and returns the key of the party's packets.
func (g *Verifier) Join(packet []byte, h wire.Header, j wire.Join) (Ticket, wire.Key, error) {
	t, pass, err := parse(j.Ticket)
	if err != nil {
		return Ticket{}, wire.Key{}, err
	}
	for i := range g.keys {
		if k := &g.keys[i]; k.ID == pass.KeyID && t.Seat == h.Seat && t.Slot == h.From.Slot() {
			if key := seatKey(k.pairKey(pass, t.Seat, t.Slot), j.Run); key.Signed(packet) {
				return t, key, nil
			}
		}
	}
	return Ticket{}, wire.Key{}, ErrForged
}

// Pass checks the MAC of a Knock, Probe or Ping, but not its expiry, and returns the key for the reply.
func (g *Verifier) Pass(packet []byte, h wire.Header, p wire.Pass) (wire.Key, bool) {
	for i := range g.keys {
		if k := &g.keys[i]; k.ID == p.KeyID {
			if key := passKey(seatKey(k.pairKey(p, h.Seat, h.From.Slot()), p.Run)); key.Signed(packet) {
				return key, true
			}
		}
	}
	return wire.Key{}, false
}

// Cookie issues a cookie for an address. UDP and TLS get different ones.
func (g *Verifier) Cookie(now time.Duration, addr netip.AddrPort, tls bool) wire.Cookie {
	clock := now.Truncate(wire.ClockStep)
	var in [16 + 2 + 8 + 1]byte
	*(*[16]byte)(in[:]) = addr.Addr().As16()
	binary.BigEndian.PutUint16(in[16:], addr.Port())
	binary.BigEndian.PutUint64(in[18:], uint64(clock))
	if tls {
		in[26] = 1
	}
	return wire.Cookie{Clock: clock, Tag: uint32(g.cookie.Derive(forCookie, in[:])[0])}
}

// Proves reports whether c was issued to this address, and recently.
func (g *Verifier) Proves(now time.Duration, c wire.Cookie, addr netip.AddrPort, tls bool) bool {
	return c.Clock <= now && now-c.Clock <= wire.CookieLife && c.Tag == g.Cookie(c.Clock, addr, tls).Tag
}
