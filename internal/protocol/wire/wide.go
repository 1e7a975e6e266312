package wire

// A header's two bytes of "to" have room for the main places alone. A sealed packet for an extra place is wide: a bit beside
// the sender's lane says that two more bytes end it. The relay takes those off, so a call with no such party never has them.
// A control packet names only its sender's own lanes, so from an extra place its "to" counts from the first of those.

const (
	// TrailerSize is what Widen adds.
	TrailerSize = 2

	mainLanes = MainPlaces * LanesPerParty
	wideBit   = 0x20

	// MainLanes and ExtraLanes are all those of each kind of place.
	MainLanes  Mask = 1<<mainLanes - 1
	ExtraLanes      = ^MainLanes
)

// Extra reports whether the slot is for a party that sends no picture.
func (s Slot) Extra() bool { return s >= MainPlaces }

// FirstOfKind returns the first main slot, or the first extra one.
func (s Slot) FirstOfKind() Slot { return s - s%MainPlaces }

func extraLanes(half uint16) Mask { return Mask(half) << mainLanes }

func (m Mask) extraHalf() uint16 { return uint16(m >> mainLanes) }

// Widen names the extra lanes that a packet is for, if there are any. It must be sealed, and yet to be signed for a relay that offers feature.ExtraPlaces.
func Widen(packet []byte, to Mask) []byte {
	if to&ExtraLanes == 0 {
		return packet
	}
	packet[1] |= wideBit
	return be.AppendUint16(packet, to.extraHalf())
}

// Surplus is by how many bytes a sealed packet for some lanes exceeds one for three main places, if it does.
// With an extra place at either end it has a byte that says who its receivers are, and then their tags and the trailer.
func Surplus(from Slot, to Mask) int {
	if to&ExtraLanes == 0 && !from.Extra() {
		return 0
	}
	size := 1 + TrailerSize
	for slot := range Slot(Places) {
		size += int(bit(to&slot.Lanes() != 0)) * groupTagSize
	}
	return max(size-MostTags, 0)
}

// Narrow undoes Widen in a packet whose header and MAC have been checked, so that its seal holds again.
func Narrow(packet []byte) []byte {
	if packet[1]&wideBit == 0 {
		return packet
	}
	packet[1] &^= wideBit
	return packet[:len(packet)-TrailerSize]
}
