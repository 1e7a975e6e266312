package recorder

import (
	"encoding/binary"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
)

// av1Format makes the av1C of AV1's binding to ISOBMFF. The library would refuse a frame of over ten units, or with a decoder model.
func av1Format(key []byte) format {
	const forbidden, extended, sized, sequenceHeader = 0x80, 0x04, 0x02, 1
	for len(key) > 2 && key[0]&(forbidden|sized) == sized {
		head := 1 + int(key[0]&extended)/extended
		size, n := binary.Uvarint(key[head:])
		if head += n; n <= 0 || size > uint64(len(key)-head) {
			break
		}
		unit := key[:head+int(size)]
		if key = key[len(unit):]; unit[0]>>3 == sequenceHeader {
			f := (&av1Header{data: unit[head:]}).format()
			f.private = append(f.private, unit...)
			return f
		}
	}
	return format{}
}

// An av1Header reads a sequence header, by section 5.5 of AV1's specification. Past its end it reads zeros.
type av1Header struct {
	data  []byte
	at    int
	short bool
}

func (h *av1Header) bits(n int) int {
	v, err := bits.ReadBits(h.data, &h.at, n)
	h.short = h.short || err != nil
	return int(v)
}

func (h *av1Header) flag() bool { return h.bits(1) == 1 }

func (h *av1Header) skipIf(present bool, n int) {
	if present {
		h.at += n
	}
}

func (h *av1Header) format() format {
	profile, _, reduced := h.bits(3), h.flag(), h.flag()
	var level, tier int
	if reduced {
		level = h.bits(5)
	} else {
		level, tier = h.operatingPoints()
	}
	widthBits, heightBits := h.bits(4)+1, h.bits(4)+1
	width, height := h.bits(widthBits)+1, h.bits(heightBits)+1
	h.skipTools(reduced)
	private := []byte{0x81, byte(profile<<5 | level), byte(tier<<7 | h.colour(profile)), 0}
	if h.short {
		return format{}
	}
	return format{codec: AV1, private: private, width: width, height: height}
}

// operatingPoints returns the first one's level and tier.
func (h *av1Header) operatingPoints() (firstLevel, firstTier int) {
	delayBits := 0
	if timed := h.flag(); timed {
		h.at += 64
		if evenly := h.flag(); evenly {
			zeros := 0
			for !h.flag() && !h.short {
				zeros++
			}
			h.at += zeros
		}
		if modelled := h.flag(); modelled {
			delayBits = h.bits(5) + 1
			h.at += 42
		}
	}
	displayDelays := h.flag()
	for i := range h.bits(5) + 1 {
		h.at += 12
		level, tier := h.bits(5), 0
		if level > 7 {
			tier = h.bits(1)
		}
		if i == 0 {
			firstLevel, firstTier = level, tier
		}
		h.skipIf(delayBits > 0 && h.flag(), 2*delayBits+1)
		h.skipIf(displayDelays && h.flag(), 4)
	}
	return firstLevel, firstTier
}

func (h *av1Header) skipTools(reduced bool) {
	h.skipIf(!reduced && h.flag(), 7) // frames' ids
	if h.at += 3; !reduced {
		h.at += 4
		orderHints := h.flag()
		h.skipIf(orderHints, 2)
		if chosen := h.flag(); chosen || h.flag() { // the tools for screens
			h.skipIf(!h.flag(), 1)
		}
		h.skipIf(orderHints, 3)
	}
	h.at += 3
}

// colour returns the depth and the chroma's layout, as the av1C has them.
func (h *av1Header) colour(profile int) int {
	high, twelve, mono := h.bits(1), 0, 0
	if profile == 2 && high == 1 {
		twelve = h.bits(1)
	}
	if profile != 1 {
		mono = h.bits(1)
	}
	const sRGB = 0x010d00
	rgb := h.flag() && h.bits(24) == sRGB
	h.skipIf(mono == 1 || !rgb, 1)
	x, y, position := 1, 1, 0
	switch {
	case mono == 1:
	case rgb || profile == 1:
		x, y = 0, 0
	case twelve == 1:
		if x, y = h.bits(1), 0; x == 1 {
			y = h.bits(1)
		}
	case profile == 2:
		y = 0
	}
	if mono == 0 && y == 1 {
		position = h.bits(2)
	}
	return high<<6 | twelve<<5 | mono<<4 | x<<3 | y<<2 | position
}
