package envelope

import (
	"errors"
	"net/netip"

	"github.com/pion/srtp/v3"
)

// A Page is the browser's end of a session, for a benchmark that must seal and open faster than the relay. It is safe for concurrent use.
type Page struct{ sealing, opening session }

// NewPage takes the keys that the browser's DTLS gave.
func NewPage(keys srtp.SessionKeys) (*Page, error) {
	p := new(Page)
	return p, errors.Join(p.sealing.key(keys), p.opening.key(keys))
}

// Seal puts a packet in an envelope, which uses buf's room.
func (p *Page) Seal(buf, packet []byte) []byte { return p.sealing.seal(buf, packet) }

// Open returns the packet in an envelope, which it overwrites, or nil.
func (p *Page) Open(datagram []byte) []byte { return p.opening.open(netip.AddrPort{}, datagram) }
