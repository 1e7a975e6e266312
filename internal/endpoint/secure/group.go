package secure

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// A sender has one key for each set of two or three slots that it might address: four in all. It gives a
// key to those in the set, even while the others are empty. So when a party joins, the rest already hold
// the keys that include it, which have sealed nothing yet; and when it leaves, they hold those that do not.

// An Audience is a set of slots.
type Audience uint8

// AudienceOf returns the slots that own any of the lanes.
func AudienceOf(lanes wire.Mask) (a Audience) {
	for slot := range wire.Slot(wire.Places) {
		if lanes&slot.Lanes() != 0 {
			a |= 1 << slot
		}
	}
	return a
}

// Has reports whether the slot is in the set.
func (a Audience) Has(slot wire.Slot) bool { return a>>slot&1 != 0 }

// Size counts the slots.
func (a Audience) Size() int { return bits.OnesCount8(uint8(a)) }

// Keys are one sender's. They are not safe for concurrent use.
type Keys struct {
	rand   *rand.Rand
	own    wire.Slot
	pairs  [wire.Places]*Pair
	groups [1 << wire.Places]group
}

type group struct {
	key    []byte
	sealer *wire.GroupSealer // made on first use
}

// NewKeys draws the keys of the party in a slot.
func NewKeys(source *rand.Rand, own wire.Slot) *Keys {
	k := &Keys{rand: source, own: own}
	k.renew(1<<wire.Places - 1)
	return k
}

func (k *Keys) renew(touching Audience) {
	for i := range k.groups {
		if a := Audience(i); a.Size() > 1 && !a.Has(k.own) && a&touching != 0 {
			k.groups[a] = group{key: draw(k.rand, wire.KeySize)}
		}
	}
}

// Admit takes the party in an empty slot. Send it For(slot).
func (k *Keys) Admit(slot wire.Slot, p *Pair) { k.pairs[slot] = p }

// Expel replaces every key that the party in a slot was given, and reports whether there was one. Send the others For again.
func (k *Keys) Expel(slot wire.Slot) bool {
	if k.pairs[slot] == nil {
		return false
	}
	k.pairs[slot] = nil
	k.renew(1 << slot)
	return true
}

// For encodes the keys that a party may hold: an audience(1) and a key(16) for each.
func (k *Keys) For(slot wire.Slot) (b []byte) {
	for i, g := range k.groups {
		if g.key != nil && Audience(i).Has(slot) {
			b = append(append(b, byte(i)), g.key...)
		}
	}
	return b
}

// Admitted returns those of the lanes whose parties have been admitted.
func (k *Keys) Admitted(lanes wire.Mask) wire.Mask {
	for slot, p := range k.pairs {
		if p == nil {
			lanes &^= wire.Slot(slot).Lanes()
		}
	}
	return lanes
}

// Seal appends a sealed body to packet, which holds a header. The lanes must be Admitted, and there must be some.
func (k *Keys) Seal(packet, body []byte, to wire.Mask) []byte {
	a := AudienceOf(to)
	if a.Size() == 1 {
		return k.pairs[bits.TrailingZeros8(uint8(a))].Out.Seal(packet, body)
	}
	g := &k.groups[a]
	if g.sealer == nil {
		var tags []wire.Key
		for slot, p := range k.pairs {
			if a.Has(wire.Slot(slot)) {
				tags = append(tags, tagKey(p.tagsOut, g.key))
			}
		}
		g.sealer = wire.NewGroupSealer(g.key, tags)
	}
	return g.sealer.Seal(packet, body)
}

// tagKey is known to one pair alone, and holds for one group key alone.
func tagKey(pair, group []byte) wire.Key { return wire.KeyFrom(expand(pair, "tag"+string(group), 16)) }

// An opener is one way in which a peer's packets may be sealed. Nothing on the wire says which: that would cost a byte.
type opener struct {
	pair  *wire.Sealer
	group *wire.GroupOpener
	key   string
}

// Learn takes what the peer's For returned. Of the keys that these replace, it keeps one round, for packets on their way.
func (p *Pair) Learn(own wire.Slot, b []byte) error {
	const each, most = 1 + wire.KeySize, wire.Places - 1
	if len(b)%each != 0 || len(b) > most*each {
		return wire.ErrMalformed
	}
	p.openers = slices.DeleteFunc(p.openers, func(o opener) bool { return o.group != nil && !slices.Contains(p.current, o.key) })
	p.current = p.current[:0]
	for entry := range slices.Chunk(b, each) {
		a, key := Audience(entry[0]), entry[1:]
		if !a.Has(own) || a.Size() < 2 || a.Size() > most {
			return wire.ErrMalformed
		}
		if p.current = append(p.current, string(key)); !slices.ContainsFunc(p.openers, func(o opener) bool { return o.key == string(key) }) {
			place := (a & (1<<own - 1)).Size()
			p.openers = append(p.openers, opener{key: string(key), group: wire.NewGroupOpener(key, tagKey(p.tagsIn, key), place, a.Size())})
		}
	}
	return nil
}

// Open appends to dst the body that is sealed in packet from offset on, and says whether it was for us alone.
func (p *Pair) Open(dst, packet []byte, offset int) (body []byte, alone bool, err error) {
	for i, o := range p.openers {
		if alone = o.pair != nil; alone {
			body, err = o.pair.Open(dst, packet, offset)
		} else {
			body, err = o.group.Open(dst, packet, offset)
		}
		if err == nil {
			copy(p.openers[1:], p.openers[:i])
			p.openers[0] = o
			break
		}
	}
	return body, alone, err
}
