package secure

import (
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// A sender has one key for each set of two or three main slots that it might address: four in all. It gives a
// key to those in the set, even while the others are empty. So when a party joins, the rest already hold
// the keys that include it, which have sealed nothing yet; and when it leaves, they hold those that do not.
// Any other set is wide, and wide.go has its keys.

// An Audience is a set of slots.
type Audience uint8

// AudienceOf returns the slots that own any of the lanes.
func AudienceOf(lanes wire.Mask) (a Audience) {
	for lanes != 0 {
		slot := wire.Lane(bits.TrailingZeros32(uint32(lanes))).Slot()
		a, lanes = a|1<<slot, lanes&^slot.Lanes()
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
	groups [1 << wire.MainPlaces]group
	wide   map[Audience]*group
}

type group struct {
	key    []byte
	sealer *wire.GroupSealer // made on first use
}

// NewKeys draws the keys of the party in a slot.
func NewKeys(source *rand.Rand, own wire.Slot) *Keys {
	k := &Keys{rand: source, own: own}
	k.renew(mainSlots)
	return k
}

func (k *Keys) renew(touching Audience) {
	for i := range k.groups {
		if a := Audience(i); a.Size() > 1 && k.narrow(a) && a&touching != 0 {
			k.groups[a] = group{key: draw(k.rand, wire.KeySize)}
		}
	}
}

// Admit takes the party in an empty slot. Send it For(slot), and send everybody WideFor.
func (k *Keys) Admit(slot wire.Slot, p *Pair) {
	k.pairs[slot] = p
	k.widen(slot)
}

// Expel replaces every key that the party in a slot was given, and reports whether there was one. Send the others For again.
func (k *Keys) Expel(slot wire.Slot) bool {
	if k.pairs[slot] == nil {
		return false
	}
	k.pairs[slot] = nil
	k.renew(1 << slot)
	maps.DeleteFunc(k.wide, func(a Audience, _ *group) bool { return a.Has(slot) })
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
	g := &k.groups[a&mainSlots]
	if !k.narrow(a) {
		g, packet = k.wide[a], append(packet, byte(a))
	}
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

// entrySize is that of an audience and its key.
const entrySize = 1 + wire.KeySize

func (p *Pair) groupOpener(own wire.Slot, a Audience, key []byte) *wire.GroupOpener {
	return wire.NewGroupOpener(key, tagKey(p.tagsIn, key), (a & (1<<own - 1)).Size(), a.Size())
}

// Learn takes what the peer's For or WideFor returned. Of the keys that For's replace, it keeps one round, for packets on their way.
func (p *Pair) Learn(own wire.Slot, b []byte) error {
	if len(b) > 0 && b[0] == wideMark {
		return p.learnWide(own, b[1:])
	}
	const each, most = entrySize, wire.MainPlaces - 1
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
			p.openers = append(p.openers, opener{key: string(key), group: p.groupOpener(own, a, key)})
		}
	}
	return nil
}

// Open appends to dst the body that is sealed in packet from offset on, and says whether it was for us alone.
func (p *Pair) Open(dst, packet []byte, offset int) (body []byte, alone bool, err error) {
	if body, ok := p.openWide(dst, packet, offset); ok {
		return body, false, nil
	}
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
