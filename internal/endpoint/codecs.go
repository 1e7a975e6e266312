package endpoint

import "github.com/harborline/harborline/internal/endpoint/peers"

// SetDecoders tells the others, and whoever joins later, which codecs this party decodes. Their applications get no event.
func (e *Endpoint) SetDecoders(c Codecs) { e.decoders = peers.DecodersOf(c) }

// Decodable returns the codecs that every other party decodes. Ask after Orders, which may be for a newcomer.
func (e *Endpoint) Decodable() Codecs {
	all := ^Codecs(0)
	for _, p := range e.members.Slots {
		if p.Present() {
			all &= p.Run.Decoders.Codecs()
		}
	}
	return all
}

func (e *Endpoint) tellDecoders(r *peers.Run) {
	if r.ToldDecoders != e.decoders {
		r.ToldDecoders = e.decoders
		r.Channel.Send([]byte{recordDecoders, byte(e.decoders.Codecs())})
	}
}

// Codecs is a set of video codecs. The endpoint only carries it: frames are opaque here.
type Codecs = peers.Codecs

// The codecs. A party that has not said which it decodes is taken to have H264 and VP8.
const H264, VP8, AV1 = peers.H264, peers.VP8, peers.AV1
