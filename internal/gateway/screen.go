package gateway

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"
	"github.com/pion/webrtc/v4"

	"github.com/harborline/harborline"
)

// pieceBytes is the usual size for WebRTC, in case the browser is on another machine.
const pieceBytes = 1150

// longestGap is the most by which sound's sequence number steps, as much as a decoder conceals. The timestamp carries the rest:
// a watcher would take a step of over 11 minutes' sound for one back, and drop what follows as replays.
const longestGap = 10

// A screen sends one other party's frames to a watcher.
type screen struct {
	pc      *webrtc.PeerConnection
	picture videoTrack
	sound   audioTrack
	// lost is set when the watcher's decoder asks to start again.
	lost atomic.Bool

	// The rest belong to the goroutine that calls show.
	from         string // if empty, the first to be heard
	video, audio outlet
	codec        string
	payloads     rtp.Payloader
	// chained says that the watcher has had every picture up to the last that was sent.
	chained bool
	warned  bool
}

// An outlet numbers one track. Its timestamps and sequence numbers run on when a sender comes back.
type outlet struct {
	stay   int
	track  string
	number uint32
	header rtp.Header
}

// newScreen gives each track a stream of its own, or a browser would delay the picture to match the sound's buffer.
func newScreen(pc *webrtc.PeerConnection, from string) (_ *screen, err error) {
	s := &screen{pc: pc, from: from}
	if s.sound.TrackLocalStaticRTP, err = webrtc.NewTrackLocalStaticRTP(opus, "audio", "audio"); err != nil {
		return nil, err
	}
	return s, errors.Join(s.open(&s.picture), s.open(&s.sound))
}

func (s *screen) open(track webrtc.TrackLocal) error {
	sender, err := s.pc.AddTrack(track)
	if err != nil {
		return err
	}
	go readRTCP(sender.ReadRTCP, func(p rtcp.Packet) {
		switch p.(type) {
		case *rtcp.PictureLossIndication, *rtcp.FullIntraRequest:
			s.lost.Store(true)
		}
	})
	return nil
}

// precedes reports whether a picture refers to the last that was sent.
func (o *outlet) precedes(f harborline.Frame) bool {
	return f.Stay == o.stay && f.Track == o.track && f.Ref == o.number
}

// advance moves on to a frame, and returns how many ticks later it is.
func (o *outlet) advance(f harborline.Frame, stampsPerTick uint32) (ticks uint32) {
	if ticks = f.Number - o.number; f.Stay != o.stay || f.Track != o.track || o.header.Version == 0 {
		ticks = 1
	}
	o.stay, o.track, o.number, o.header.Version = f.Stay, f.Track, f.Number, 2
	o.header.Timestamp += ticks * stampsPerTick
	return ticks
}

// show reports whether a frame was sent in time to a watcher that can decode it, and whether its sender must be asked for a key frame.
func (s *screen) show(f harborline.Frame) (sent, needsKey bool) {
	if s.from == "" {
		s.from = f.From
	}
	if f.From != s.from || s.pc.ConnectionState() != webrtc.PeerConnectionStateConnected {
		return false, false
	}
	late := f.DecodeOnly || f.Age+time.Since(f.At) > harborline.Deadline
	if f.Kind == harborline.Audio {
		if late || !s.sound.bound.Load() {
			return false, false
		}
		// A gap in the sequence makes the browser conceal the loss.
		s.audio.header.SequenceNumber += uint16(min(s.audio.advance(f, opus.ClockRate/50), longestGap))
		return s.sound.WriteRTP(&rtp.Packet{Header: s.audio.header, Payload: f.Data}) == nil, false
	}
	if f.Key {
		s.learnCodec(codecOf(f.Data))
	}
	track := s.picture.bound.Load()
	if track == nil {
		return false, false // it asked only for sound
	}
	payloadType, offered := track.payloadType(s.codec)
	if s.codec != "" && !offered {
		return false, false // no key frame would help
	}
	data := f.Data
	if late {
		data = unshown(s.codec, data)
	}
	if late && f.Key && !s.warned {
		s.warned = true
		slog.Warn("a key frame came too late to show, and a watcher may see nothing until one is in time: have the sender make them smaller", "from", s.from, "bytes", len(f.Data))
	}
	lost := s.lost.Swap(false)
	if s.chained = len(data) > 0 && (f.Key || s.chained && !lost && s.video.precedes(f)); !s.chained {
		return false, true
	}
	s.video.advance(f, vp8.ClockRate/30)
	header, pieces := &s.video.header, s.payloads.Payload(pieceBytes, data)
	sent = !late
	for i, piece := range pieces {
		header.SequenceNumber++
		header.PayloadType, header.Marker = payloadType, i == len(pieces)-1
		sent = track.write(*header, piece) == nil && sent
	}
	return sent, false
}

func (s *screen) learnCodec(codec string) {
	if codec == s.codec {
		return
	}
	slog.Info("a watcher's video needs this codec in its offer", "from", s.from, "codec", codec)
	if s.codec, s.payloads = codec, new(codecs.H264Payloader); codec == webrtc.MimeTypeVP8 {
		s.payloads = &codecs.VP8Payloader{EnablePictureID: true}
	}
}
