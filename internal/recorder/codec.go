package recorder

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
)

// A Codec is named as Matroska names it.
type Codec string

// The codecs that can be recorded.
const (
	AV1  Codec = "V_AV1"
	H264 Codec = "V_MPEG4/ISO/AVC"
	VP8  Codec = "V_VP8"
	Opus Codec = "A_OPUS"
)

func (c Codec) String() string {
	return map[Codec]string{AV1: "AV1", H264: "H.264", VP8: "VP8", Opus: "Opus"}[c]
}

// A format is what a player is told of a track. Later key frames may have another size.
type format struct {
	codec         Codec
	private       []byte
	width, height int
	channels      int
}

// maxPrivate is ten times what an encoder's parameter sets take.
const maxPrivate = 512

func soundFormat(packet []byte) format {
	channels := 1 + packet[0]>>2&1 // RFC 6716, 3.1
	private, _ := opus.IDHeader{Version: 1, ChannelCount: channels, InputSampleRate: sampleRate}.Marshal()
	return format{codec: Opus, private: private, channels: int(channels)}
}

// pictureFormat reads a key frame, which is all that says which codec a party sends.
func pictureFormat(key []byte) (f format, ok bool) {
	switch {
	case len(key) >= 10 && bytes.HasPrefix(key[3:], []byte{0x9d, 0x01, 0x2a}): // RFC 6386, 9.1
		f = format{codec: VP8, width: int(binary.LittleEndian.Uint16(key[6:]) & 0x3fff), height: int(binary.LittleEndian.Uint16(key[8:]) & 0x3fff)}
	case bytes.HasPrefix(key, []byte{0, 0}):
		f = h264Format(key)
	default:
		f = av1Format(key)
	}
	return f, min(f.width, f.height) > 0 && len(f.private) <= maxPrivate
}

// h264Format makes the avcC of ISO 14496-15.
func h264Format(key []byte) format {
	byType := map[h264.NALUType][]byte{}
	for unit := range h264Units(key) {
		byType[h264.NALUType(unit[0]&0x1f)] = unit
	}
	sps, pps := byType[h264.NALUTypeSPS], byType[h264.NALUTypePPS]
	var parsed h264.SPS
	if parsed.Unmarshal(sps) != nil || pps == nil {
		return format{}
	}
	sized := func(b []byte) []byte { return append(binary.BigEndian.AppendUint16(nil, uint16(len(b))), b...) }
	private := slices.Concat([]byte{1}, sps[1:4], []byte{0xff, 0xe1}, sized(sps), []byte{1}, sized(pps))
	return format{codec: H264, private: private, width: parsed.Width(), height: parsed.Height()}
}

// h264Units yields those of a byte stream (Annex B). The library takes at most 50, and an encoder may make one for each packet.
func h264Units(frame []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		startCode := []byte{0, 0, 1}
		_, units, _ := bytes.Cut(frame, startCode)
		for unit := range bytes.SplitSeq(units, startCode) {
			if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 && !yield(unit) {
				return
			}
		}
	}
}

// stored turns a frame as it is sent into one as Matroska keeps it. That is empty if the frame is not of this codec.
func (c Codec) stored(frame []byte) (data []byte) {
	switch c {
	case H264:
		for unit := range h264Units(frame) {
			data = append(binary.BigEndian.AppendUint32(data, uint32(len(unit))), unit...)
		}
		return data
	case AV1:
		return bytes.TrimPrefix(frame, []byte{0x12, 0}) // the temporal delimiter
	}
	return frame
}
