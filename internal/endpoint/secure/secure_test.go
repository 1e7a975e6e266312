package secure

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborline/harborline/internal/protocol/wire"
)

func party(seed uint64, secret string) *Identity {
	id := NewIdentity(rand.New(rand.NewPCG(seed, 1)))
	id.Enter([]byte("the call's key"), []byte(secret))
	return id
}

// shake returns each side's keys.
func shake(a, b *Identity, slotA, slotB wire.Slot) (*Pair, *Pair) {
	offer := a.Offer(slotA, slotB)
	theirs, answer, err := b.Answer(slotB, slotA, offer.Message)
	return must(offer.Finish(must(answer, err))), theirs
}

// A room is a sender in slot 0, and what each of the others holds of it.
type room struct {
	keys    *Keys
	sender  *Identity
	held    [wire.MainPlaces]*Pair
	counter uint32
}

func newRoom() *room {
	r := &room{sender: party(0, ""), keys: NewKeys(rand.New(rand.NewPCG(9, 9)), 0)}
	for slot := wire.Slot(1); slot < wire.MainPlaces; slot++ {
		r.join(slot, uint64(slot))
	}
	return r
}

func (r *room) join(slot wire.Slot, seed uint64) {
	var ours *Pair
	ours, r.held[slot] = shake(r.sender, party(seed, ""), 0, slot)
	r.keys.Admit(slot, ours)
	must(0, r.held[slot].Learn(slot, r.keys.For(slot)))
}

var words = []byte("private words")

func (r *room) seal(k *Keys, to ...wire.Slot) []byte {
	var lanes wire.Mask
	for _, slot := range to {
		lanes |= slot.Lanes()
	}
	r.counter++
	return k.Seal(wire.Header{Type: wire.Media, Counter: r.counter}.Append(nil), words, lanes)
}

func opens(p *Pair, packet []byte) bool {
	b, _, err := p.Open(nil, packet, wire.HeaderSize)
	return err == nil && bytes.Equal(b, words)
}

func TestOnlyThoseAddressedCanOpenAPacketAndTagsCostLittle(t *testing.T) {
	r := newRoom()
	for _, to := range [][]wire.Slot{{1}, {3}, {1, 2}, {1, 3}, {2, 3}, {1, 2, 3}} {
		packet := r.seal(r.keys, to...)
		for slot := wire.Slot(1); slot < wire.MainPlaces; slot++ {
			if opens(r.held[slot], packet) != slices.Contains(to, slot) {
				t.Errorf("a packet for %v, at slot %d", to, slot)
			}
		}
		if tags := len(packet) - wire.HeaderSize - len(words); tags != []int{1: 12, 2: 12, 3: 18}[len(to)] || bytes.Contains(packet, words) {
			t.Errorf("a packet for %v has %d bytes of tags, or is in the clear", to, tags)
		}
	}
}

func TestOneReceiverCannotPoseAsTheSenderToAnother(t *testing.T) {
	r := newRoom()
	// Slot 1 has the group's key, and the keys of its own tag.
	forger := &Keys{groups: r.keys.groups, pairs: [wire.Places]*Pair{1: r.keys.pairs[1], 2: r.keys.pairs[1], 3: r.keys.pairs[1]}}
	for _, to := range [][]wire.Slot{{2}, {1, 2}, {1, 2, 3}} {
		if opens(r.held[2], r.seal(forger, to...)) {
			t.Errorf("a forged packet for %v was opened", to)
		}
	}
	packet := r.seal(r.keys, 1, 2, 3)
	stamped := func(i int) bool { return 2 <= i && i < 8 || 12 <= i && i < wire.HeaderSize }
	for i := range len(packet) - wire.MostTags {
		altered := slices.Clone(packet)
		altered[i] ^= 1
		if _, _, err := r.held[2].Open(nil, altered, wire.HeaderSize); (err == nil) != stamped(i) {
			t.Errorf("with byte %d altered: %v", i, err)
		}
	}
}

func TestNeitherHolderOfASlotCanOpenTheOthersPackets(t *testing.T) {
	r := newRoom()
	first, before := r.held[3], r.seal(r.keys, 1, 2, 3)
	r.keys.Expel(3)
	if between := r.seal(r.keys, 1, 2); !opens(r.held[1], between) || opens(first, between) {
		t.Error("the others must go on at once, without it")
	}
	must(0, r.held[1].Learn(1, r.keys.For(1)))
	r.join(3, 33)
	after := r.seal(r.keys, 1, 2, 3)
	if !opens(r.held[1], before) || !opens(r.held[1], after) || !opens(r.held[3], after) {
		t.Error("a packet was lost to the change")
	}
	// Even if it ignores the tags.
	for _, key := range first.current {
		if slices.Contains(r.held[3].current, key) {
			t.Error("the two holders share a key")
		}
	}
}

func TestAHandshakeNeedsTheSecretAndItsOwnSlots(t *testing.T) {
	a, b := party(1, "ours"), party(2, "ours")
	offer := a.Offer(1, 0)
	if _, _, err := party(3, "").Answer(0, 1, offer.Message); err == nil {
		t.Error("one without the secret answered")
	}
	if _, _, err := b.Answer(0, 2, offer.Message); err == nil {
		t.Error("an offer was taken as another slot's")
	}
	theirs, answer, _ := b.Answer(0, 1, offer.Message)
	for _, bad := range [][]byte{nil, make([]byte, MessageSize), offer.Message, answer[:MessageSize-1]} {
		if _, err := offer.Finish(bad); err == nil {
			t.Errorf("took %x for an answer", bad)
		}
	}
	if ours := must(offer.Finish(answer)); !bytes.Equal(ours.Key, b.Public()) || !bytes.Equal(theirs.Key, a.Public()) {
		t.Error("the sides do not know each other's keys")
	}
}

func TestAReplayedOfferOpensNoRecording(t *testing.T) {
	a, b := party(1, ""), party(2, "")
	offer := a.Offer(1, 0)
	_, answer, _ := b.Answer(0, 1, offer.Message)
	recorded := must(offer.Finish(answer)).Out.Seal(wire.Header{Type: wire.Media}.Append(nil), words)
	// This gives the recorder even b's own key.
	if again, _, _ := b.Answer(0, 1, offer.Message); opens(again, recorded) {
		t.Error("a second answer made the same keys")
	}
}

func BenchmarkSealAndOpen(b *testing.B) {
	for name, to := range map[string]wire.Mask{"one": 0x00f0, "three": 0xfff0} {
		b.Run(name, func(b *testing.B) {
			r, body, packet := newRoom(), make([]byte, 1000), make([]byte, 0, wire.MaxDatagram)
			for b.Loop() {
				packet = r.keys.Seal(wire.Header{Type: wire.Media}.Append(packet[:0]), body, to)
				r.held[1].Open(body[:0], packet, wire.HeaderSize)
			}
		})
	}
}

func BenchmarkHandshake(b *testing.B) {
	for x, y := party(1, ""), party(2, ""); b.Loop(); {
		shake(x, y, 1, 0)
	}
}
