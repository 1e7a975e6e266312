package endpoint

// Codecs is a set of video codecs. The endpoint only carries it: frames are opaque here.
type Codecs uint8

// The codecs. A party that has not said which it decodes is taken to have usualCodecs.
const (
	H264 Codecs = 1 << iota
	VP8
	AV1

	usualCodecs = H264 | VP8
)

// decoders is what a party decodes. The zero value is usualCodecs.
type decoders struct{ unusual Codecs }

func decodersOf(c Codecs) decoders { return decoders{c ^ usualCodecs} }
func (d decoders) codecs() Codecs  { return d.unusual ^ usualCodecs }

// SetDecoders tells the others, and whoever joins later, which codecs this party decodes. Their applications get no event.
func (e *Endpoint) SetDecoders(c Codecs) { e.decoders = decodersOf(c) }

// Decodable returns the codecs that every other party decodes. Ask after Orders, which may be for a newcomer.
func (e *Endpoint) Decodable() Codecs {
	all := ^Codecs(0)
	for _, p := range e.peers {
		if p.present() {
			all &= p.run.decoders.codecs()
		}
	}
	return all
}

func (e *Endpoint) tellDecoders(r *run) {
	if r.toldDecoders != e.decoders {
		r.toldDecoders = e.decoders
		r.channel.Send([]byte{recordDecoders, byte(e.decoders.codecs())})
	}
}
