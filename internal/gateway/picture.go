package gateway

import (
	"bytes"
	"slices"
	"strings"

	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"
	"github.com/pion/webrtc/v4"

	"github.com/harborline/harborline"
)

// A picture is one whole frame: VP8, or H.264 as a byte stream (Annex B).
type picture struct {
	data []byte
	key  bool
	// follows is set if nothing was lost since the picture before.
	follows bool
}

// otherCodec is any that the gateway cannot pass on, such as AV1.
const otherCodec = "neither H.264 nor VP8"

// codecOf names a key frame's codec, since a call does not. Both have a start code (RFC 6386, section 9.1, and H.264's Annex B).
func codecOf(key []byte) string {
	switch rest := bytes.TrimLeft(key, "\x00"); {
	case len(key) >= 6 && bytes.Equal(key[3:6], []byte{0x9d, 0x01, 0x2a}):
		return webrtc.MimeTypeVP8
	case len(key)-len(rest) >= 2 && bytes.HasPrefix(rest, []byte{1}):
		return webrtc.MimeTypeH264
	}
	return otherCodec
}

// unshown returns a picture that decodes as this one does, for later ones to refer to, but that no decoder puts out.
// VP8 has a bit for that (RFC 6386, section 9.1). H.264 has nothing like it, so the result is nil.
func unshown(codec string, data []byte) []byte {
	const showFrame = 0x10
	if codec != webrtc.MimeTypeVP8 || len(data) == 0 {
		return nil
	}
	return slices.Concat([]byte{data[0] &^ showFrame}, data[1:])
}

// A format is what an assembler needs to know of a codec's packets.
type format interface {
	// begins reports whether a payload is the first of a picture, given whether the one just before it was a last.
	begins(payload []byte, afterLast bool) bool
	Unmarshal(payload []byte) (piece []byte, err error)
	finish(pieces []byte) (data []byte, key bool)
}

func formatOf(mimeType string) format {
	if strings.EqualFold(mimeType, webrtc.MimeTypeH264) {
		return new(h264Format)
	}
	return new(vp8Format)
}

// An assembler joins packets into pictures. It hands each over at its last packet, where
// pion's sample builder would wait for the next frame. Loopback does not reorder, so a gap is a loss.
type assembler struct {
	format
	next      uint16
	data      []byte // nil until a frame's first packet
	intact    bool
	afterLast bool
}

func (a *assembler) add(packet *rtp.Packet) (p picture, whole bool) {
	if int16(packet.SequenceNumber-a.next) < 0 && a.intact {
		return p, false // a resend
	}
	if packet.SequenceNumber != a.next {
		a.data, a.intact, a.afterLast = nil, false, false
	}
	a.next = packet.SequenceNumber + 1
	if len(packet.Payload) == 0 {
		return p, false // padding
	}
	if a.begins(packet.Payload, a.afterLast) && a.data == nil {
		a.data = []byte{}
	}
	a.afterLast = packet.Marker
	if a.data == nil {
		a.intact = false
		return p, false
	}
	piece, err := a.Unmarshal(packet.Payload)
	if a.data = append(a.data, piece...); err != nil || len(a.data) > harborline.MaxVideoBytes || packet.Marker && len(a.data) == 0 {
		a.data, a.intact = nil, false
		return p, false
	}
	if !packet.Marker {
		return p, false
	}
	p.data, p.key = a.finish(a.data)
	p.follows, a.data, a.intact = a.intact, nil, true
	return p, true
}

// vp8Format is RFC 7741.
type vp8Format struct{ codecs.VP8Packet }

func (*vp8Format) begins(payload []byte, _ bool) bool {
	const startAndPartition, start = 0x17, 0x10
	return payload[0]&startAndPartition == start
}

func (*vp8Format) finish(data []byte) ([]byte, bool) { return data, data[0]&1 == 0 }

// The types of H.264's units, and those that RFC 6184 adds.
const (
	unitType           = 0x1f
	keySlice           = 5
	sequenceParameters = 7
	pictureParameters  = 8
	delimiter          = 9
	aggregate          = 24
	fragment           = 28
)

var startCode = []byte{0, 0, 0, 1}

// h264Format is RFC 6184. It undoes fragments itself, since pion's would hold them without limit.
type h264Format struct {
	whole codecs.H264Packet
	// sps and pps are the newest parameter sets, which some encoders send only once.
	sps, pps []byte
}

// begins can trust a picture that comes after a loss only if it has a unit that none has in its middle.
func (*h264Format) begins(payload []byte, afterLast bool) bool {
	first := payload[0] & unitType
	if first == aggregate && len(payload) > 3 {
		first = payload[3] & unitType
	}
	return afterLast || first == delimiter || first == sequenceParameters
}

func (h *h264Format) Unmarshal(payload []byte) ([]byte, error) {
	const start = 0x80
	switch {
	case payload[0]&unitType != fragment || len(payload) < 2:
		return h.whole.Unmarshal(payload)
	case payload[1]&start != 0:
		return slices.Concat(startCode, []byte{payload[0]&^unitType | payload[1]&unitType}, payload[2:]), nil
	}
	return payload[2:], nil
}

// finish makes each key frame enough to start a decoder.
func (h *h264Format) finish(data []byte) (_ []byte, key bool) {
	described := false
	for unit := range bytes.SplitSeq(data, startCode) {
		if len(unit) == 0 {
			continue
		}
		switch unit[0] & unitType {
		case keySlice:
			key = true
		case sequenceParameters:
			h.sps, described = slices.Concat(startCode, unit), true
		case pictureParameters:
			h.pps = slices.Concat(startCode, unit)
		}
	}
	if key && !described {
		data = slices.Concat(h.sps, h.pps, data)
	}
	return data, key
}
