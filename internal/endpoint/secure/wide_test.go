package secure

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// A hall is a sender in any slot, and what each of the seven others holds of it.
type hall struct {
	room
	own  wire.Slot
	held [wire.Places]*Pair
}

func newHall(own wire.Slot) *hall {
	h := &hall{own: own, room: room{sender: party(0, ""), keys: NewKeys(rand.New(rand.NewPCG(9, 9)), own)}}
	for _, slot := range rand.New(rand.NewPCG(uint64(own), 1)).Perm(wire.Places) {
		if wire.Slot(slot) != own {
			h.join(wire.Slot(slot), uint64(slot+1))
		}
	}
	return h
}

func (h *hall) join(slot wire.Slot, seed uint64) {
	var ours *Pair
	ours, h.held[slot] = shake(h.sender, party(seed, ""), h.own, slot)
	h.keys.Admit(slot, ours)
	must(0, h.held[slot].Learn(slot, h.keys.For(slot)))
	for other, p := range h.held {
		if keys := h.keys.WideFor(wire.Slot(other), slot); keys != nil {
			must(0, p.Learn(wire.Slot(other), keys))
		}
	}
}

func TestOfSevenOnlyThoseAddressedHoldAPacketsKey(t *testing.T) {
	for _, own := range []wire.Slot{1, 6} {
		h := newHall(own)
		for a := Audience(1); a != 0; a++ {
			if a.Has(own) {
				continue
			}
			var to []wire.Slot
			var lanes wire.Mask
			for slot := range wire.Slot(wire.Places) {
				if a.Has(slot) {
					to, lanes = append(to, slot), lanes|slot.Lanes()
				}
			}
			packet := h.seal(h.keys, to...)
			for slot, p := range h.held {
				if addressed := a.Has(wire.Slot(slot)); p != nil && (opens(p, packet) != addressed || !addressed && p.wide[a] != nil) {
					t.Errorf("a packet from %d for %v, at slot %d", own, to, slot)
				}
			}
			if added := len(wire.Widen(packet, lanes)) - wire.HeaderSize - len(words); added > wire.MostTags+wire.Surplus(own, lanes) {
				t.Errorf("a packet from %d for %v has %d bytes besides its body", own, to, added)
			}
		}
	}
}

func TestNeitherHolderOfAnExtraSlotHasTheOthersKeys(t *testing.T) {
	h := newHall(0)
	first := h.held[5]
	h.keys.Expel(5)
	if between := h.seal(h.keys, 1, 4, 7); !opens(h.held[4], between) || opens(first, between) {
		t.Error("the others must go on at once, without it")
	}
	h.join(5, 55)
	if after := h.seal(h.keys, 1, 4, 5); !opens(h.held[1], after) || !opens(h.held[5], after) {
		t.Error("a packet was lost to the change")
	}
	for a, w := range first.wide {
		if h.held[5].wide[a].key == w.key {
			t.Errorf("the two holders share the key of %b", a)
		}
	}
}

func FuzzLearn(f *testing.F) {
	h := newHall(0)
	f.Add(h.keys.For(1), h.seal(h.keys, 1, 2))
	f.Add(h.keys.WideFor(1, 5), h.seal(h.keys, 1, 5))
	f.Fuzz(func(t *testing.T, keys, packet []byte) {
		p := *h.held[1]
		p.wide, p.openers, p.current = nil, slices.Clone(p.openers), nil
		if p.Learn(1, keys); len(packet) >= wire.HeaderSize {
			p.Open(nil, packet, wire.HeaderSize)
		}
	})
}
