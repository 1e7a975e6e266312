package envelope

import (
	"errors"
	"net/netip"
	"time"

	"github.com/pion/srtp/v3"
)

// A Page is the browser's end of a session, for a benchmark that must seal and open faster than the relay. It is safe for concurrent use.
type Page struct{ sealing, opening session }

// NewPage takes the keys that the browser's DTLS gave.
func NewPage(keys srtp.SessionKeys) (*Page, error) {
	p := new(Page)
	p.sealing.traffic, p.opening.traffic = newTraffic(netip.AddrPort{}), newTraffic(netip.AddrPort{})
	return p, errors.Join(p.sealing.key(keys), p.opening.key(keys))
}

// Seal puts a packet in an envelope, which uses buf's room.
func (p *Page) Seal(buf, packet []byte) []byte { return p.sealing.seal(buf, packet) }

// Open returns the packet in an envelope, which it overwrites, or nil.
func (p *Page) Open(datagram []byte) []byte { return p.opening.open(netip.AddrPort{}, datagram) }

// AddPage opens the session of a Page with these keys, as if it had shaken hands.
func (d *Sessions) AddPage(now time.Duration, from netip.AddrPort, keys srtp.SessionKeys) error {
	s := newSession(now, from.String(), from, d.config.Write)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.byName[s.name], s.addrs = s, append(s.addrs, from)
	d.byAddr.add(from, s)
	return s.key(srtp.SessionKeys{
		LocalMasterKey: keys.RemoteMasterKey, LocalMasterSalt: keys.RemoteMasterSalt,
		RemoteMasterKey: keys.LocalMasterKey, RemoteMasterSalt: keys.LocalMasterSalt,
	})
}
