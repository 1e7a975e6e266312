package secure

import (
	"slices"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// An audience of several is wide if it or its sender has an extra place. There are up to 120, so a sender draws keys only for
// those whose parties are all there: as each is admitted, for the audiences that have it. A wide packet begins with its audience.

const (
	mainSlots Audience = 1<<wire.MainPlaces - 1
	// wideMark begins what WideFor returns. It is no audience.
	wideMark = 0
)

// narrow reports whether an audience is one of main places, as is its sender, and lacks that.
func (k *Keys) narrow(a Audience) bool { return a&^mainSlots == 0 && !k.own.Extra() && !a.Has(k.own) }

func (k *Keys) admitted() (all Audience) {
	for slot, p := range k.pairs {
		if p != nil {
			all |= 1 << slot
		}
	}
	return all
}

// widen draws the keys of the wide audiences that have a newcomer.
func (k *Keys) widen(newcomer wire.Slot) {
	all := k.admitted()
	for a := all; a != 0; a = (a - 1) & all {
		if !a.Has(newcomer) || a.Size() < 2 || k.narrow(a) {
			continue
		}
		if k.wide == nil {
			k.wide = map[Audience]*group{}
		}
		k.wide[a] = &group{key: draw(k.rand, wire.KeySize)}
	}
}

// WideFor encodes the keys that a party needs now that a newcomer, which it may be, has been admitted. It returns nil if there are none.
func (k *Keys) WideFor(slot, newcomer wire.Slot) []byte {
	b, all := []byte{wideMark}, k.admitted()
	for a := all; a != 0; a = (a - 1) & all {
		if g := k.wide[a]; g != nil && a.Has(slot) && a.Has(newcomer) {
			b = append(append(b, byte(a)), g.key...)
		}
	}
	if len(b) == 1 {
		return nil
	}
	return b
}

// Surplus is the wire.Surplus of a packet for all who have been admitted.
func (k *Keys) Surplus() int { return wire.Surplus(k.own, k.Admitted(^wire.Mask(0))) }

// A wideOpener is made on first use, since most audiences never have one.
type wideOpener struct {
	own    wire.Slot
	key    [wire.KeySize]byte
	opener *wire.GroupOpener
}

func (p *Pair) learnWide(own wire.Slot, b []byte) error {
	if len(b)%entrySize != 0 {
		return wire.ErrMalformed
	}
	if p.wide == nil {
		p.wide = map[Audience]*wideOpener{}
	}
	for entry := range slices.Chunk(b, entrySize) {
		a := Audience(entry[0])
		if !a.Has(own) || a.Size() < 2 {
			return wire.ErrMalformed
		}
		p.wide[a] = &wideOpener{own: own, key: [wire.KeySize]byte(entry[1:])}
	}
	return nil
}

// openWide takes a packet's first byte for an audience. The tag shows whether it is one.
func (p *Pair) openWide(dst, packet []byte, offset int) (body []byte, ok bool) {
	if len(p.wide) == 0 || len(packet) <= offset {
		return nil, false
	}
	a := Audience(packet[offset])
	w := p.wide[a]
	if w == nil {
		return nil, false
	}
	if w.opener == nil {
		w.opener = p.groupOpener(w.own, a, w.key[:])
	}
	body, err := w.opener.Open(dst, packet, offset+1)
	return body, err == nil
}
