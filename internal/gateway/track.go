package gateway

import (
	"strings"
	"sync/atomic"

	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"
)

// A videoTrack can send any codec that was negotiated, where pion's own tracks keep to one.
// A watcher's offer is answered before it is known what the other party will send.
type videoTrack struct{ bound atomic.Pointer[binding] }

type binding struct {
	webrtc.TrackLocalContext
	// codecs is a copy: once bound, the context has only the one that Bind returned.
	codecs []webrtc.RTPCodecParameters
}

func (*videoTrack) ID() string                { return "video" }
func (*videoTrack) RID() string               { return "" }
func (*videoTrack) StreamID() string          { return "video" }
func (*videoTrack) Kind() webrtc.RTPCodecType { return webrtc.RTPCodecTypeVideo }

func (t *videoTrack) Bind(c webrtc.TrackLocalContext) (webrtc.RTPCodecParameters, error) {
	if len(c.CodecParameters()) == 0 {
		return webrtc.RTPCodecParameters{}, webrtc.ErrUnsupportedCodec
	}
	t.bound.Store(&binding{c, c.CodecParameters()})
	return c.CodecParameters()[0], nil
}

func (t *videoTrack) Unbind(webrtc.TrackLocalContext) error {
	t.bound.Store(nil)
	return nil
}

// payloadType returns the number that the watcher gave a codec, unless it did not offer it.
func (b *binding) payloadType(mimeType string) (uint8, bool) {
	for _, codec := range b.codecs {
		if strings.EqualFold(codec.MimeType, mimeType) && !strings.Contains(codec.SDPFmtpLine, wholeUnitsOnly) {
			return uint8(codec.PayloadType), true
		}
	}
	return 0, false
}

// write asks for no playout delay. The call has paced the frames already, and of
// several that come together a browser then paints only the newest.
func (b *binding) write(header rtp.Header, payload []byte) error {
	header.SSRC = uint32(b.SSRC())
	for _, e := range b.HeaderExtensions() {
		if e.URI == playoutDelayURI {
			_ = header.SetExtension(uint8(e.ID), []byte{0, 0, 0})
		}
	}
	_, err := b.WriteStream().WriteRTP(&header, payload)
	return err
}

// An audioTrack knows whether the watcher asked for sound.
type audioTrack struct {
	*webrtc.TrackLocalStaticRTP
	bound atomic.Bool
}

func (t *audioTrack) Bind(c webrtc.TrackLocalContext) (webrtc.RTPCodecParameters, error) {
	codec, err := t.TrackLocalStaticRTP.Bind(c)
	t.bound.Store(err == nil)
	return codec, err
}
