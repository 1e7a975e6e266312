// Package voice turns a telephone's and a call's packets into sound that can be mixed, and back. It does no I/O.
package voice

import (
	"errors"
	"time"

	"github.com/pion/opus"
	"github.com/zaf/g711"
)

// Tick is the length of the frames that are mixed and sent.
const Tick = 20 * time.Millisecond

// longestPacket is the most sound that one may hold.
const longestPacket = 120 * time.Millisecond

// A Codec is named as SDP does.
type Codec string

// The codecs. A call's parties use Opus.
const (
	Opus Codec = "opus"
	ULaw Codec = "PCMU"
	ALaw Codec = "PCMA"
)

// A Rate is in samples a second. All sound is mono.
type Rate int

// The two rates at which sound is mixed.
const (
	Narrow Rate = 8000
	Wide   Rate = 16000
)

// Samples is how many a time has.
func (r Rate) Samples(d time.Duration) int { return int(d * time.Duration(r) / time.Second) }

// Rate is the one at which a line with this codec is mixed.
func (c Codec) Rate() Rate {
	if c == Opus {
		return Wide
	}
	return Narrow
}

// Clock is the rate of its RTP timestamps.
func (c Codec) Clock() Rate {
	if c == Opus {
		return 48000
	}
	return Narrow
}

// A decoder appends to pcm.
type decoder interface {
	decode(pcm []int16, packet []byte) ([]int16, error)
	// conceal appends a Tick in place of one that is missing.
	conceal(pcm []int16) []int16
}

func newDecoder(c Codec, r Rate) decoder {
	switch c {
	case ULaw:
		return &g711Decoder{expand: g711.DecodeUlawFrame}
	case ALaw:
		return &g711Decoder{expand: g711.DecodeAlawFrame}
	}
	d := &opusDecoder{room: make([]int16, r.Samples(longestPacket)), tick: r.Samples(Tick)}
	_ = d.Init(int(r), 1) // it takes both rates
	return d
}

type opusDecoder struct {
	opus.Decoder
	room []int16
	tick int
}

func (d *opusDecoder) decode(pcm []int16, packet []byte) ([]int16, error) {
	n, err := d.DecodeToInt16(packet, d.room)
	if err != nil {
		return pcm, err
	}
	return append(pcm, d.room[:n]...), nil
}

func (d *opusDecoder) conceal(pcm []int16) []int16 {
	if d.DecodePLC(d.room[:d.tick]) != nil {
		clear(d.room[:d.tick])
	}
	return append(pcm, d.room[:d.tick]...)
}

var errTooLong = errors.New("a packet holds over 120 ms")

type g711Decoder struct {
	expand func(uint8) int16
	// last is the latest Tick.
	last [160]int16
}

func (d *g711Decoder) decode(pcm []int16, packet []byte) ([]int16, error) {
	if len(packet) > Narrow.Samples(longestPacket) {
		return pcm, errTooLong
	}
	for _, b := range packet {
		pcm = append(pcm, d.expand(b))
	}
	copy(d.last[:], pcm[max(len(pcm)-len(d.last), 0):])
	return pcm, nil
}

// conceal plays the last sound backwards, so that it joins on without a click, and fades it.
func (d *g711Decoder) conceal(pcm []int16) []int16 {
	from, n := len(pcm), len(d.last)
	for i := range n {
		pcm = append(pcm, int16(int(d.last[n-1-i])*(2*n-i)/(2*n)))
	}
	copy(d.last[:], pcm[from:])
	return pcm
}

// An Encoder makes a packet of each Tick.
type Encoder struct {
	compress  func(int16) uint8
	opus      *opus.Encoder
	bandwidth opus.Bandwidth
	packet    [1275]byte
}

// NewEncoder takes sound at a rate, which for G.711 must be Narrow.
func NewEncoder(c Codec, r Rate) *Encoder {
	switch c {
	case ULaw:
		return &Encoder{compress: g711.EncodeUlawFrame}
	case ALaw:
		return &Encoder{compress: g711.EncodeAlawFrame}
	}
	e := &Encoder{bandwidth: opus.BandwidthNarrowband}
	if r == Wide {
		e.bandwidth = opus.BandwidthWideband
	}
	e.opus, _ = opus.NewEncoder(opus.WithComplexity(0)) // the option is valid
	return e
}

// Encode returns a packet that lasts until the next call, or nil if it cannot make one. Opus aims under mostKbps, unless that is 0.
func (e *Encoder) Encode(pcm []int16, mostKbps int) []byte {
	if e.compress != nil {
		for i, s := range pcm {
			e.packet[i] = e.compress(s)
		}
		return e.packet[:len(pcm)]
	}
	const usualKbps = 24
	kbps := usualKbps
	if mostKbps > 0 {
		kbps = min(kbps, mostKbps)
	}
	_ = e.opus.SetBitrate(1000 * kbps) // one that is too low leaves it as it was
	n, err := e.opus.EncodeSILK(pcm, e.bandwidth, e.packet[:])
	if err != nil {
		return nil
	}
	return e.packet[:n]
}
