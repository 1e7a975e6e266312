package gateway

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	opuspacket "github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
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

// probation is how many sounds are first numbered with no gap. Until a watcher has had two in a row, it drops one that follows a gap (RFC 3550, A.1).
const probation = 3

// soundSlip is how far unbroken sound may stray from its times of capture, which jitter, before its timestamps are set right.
const soundSlip = 60 * time.Millisecond

// A screen sends one other party's frames to a watcher.
type screen struct {
	pc      *webrtc.PeerConnection
	picture videoTrack
	sound   audioTrack
	// began is the time of capture at which both tracks' timestamps are 0.
	began time.Time
	// lost is set when the watcher's decoder asks to start again.
	lost atomic.Bool
	// from is the party that is watched, or empty until one has been heard. The goroutine that calls show sets it, under its party's lock.
	from string

	// The rest belong to the goroutine that calls show.
	video, audio outlet
	// sounds counts those that were sent, up to probation.
	sounds   int
	codec    string
	payloads rtp.Payloader
	// chained says that the watcher has had every picture up to the last that was sent.
	chained bool
	warned  bool
	// unshown says why the watcher cannot be given the pictures.
	unshown string
}

// An outlet numbers one track. Its timestamps and sequence numbers run on when a sender comes back.
type outlet struct {
	stay   int
	track  string
	number uint32
	header rtp.Header
	// at is the last frame's time, and lasts its length if it is sound.
	at, lasts time.Duration
}

// newScreen gives each track a stream of its own, or a browser would delay the picture to match the sound's buffer.
func newScreen(pc *webrtc.PeerConnection, from string) (_ *screen, err error) {
	s := &screen{pc: pc, from: from, began: time.Now().Add(-harborline.Deadline)}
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

// advance moves on to a frame that was captured at some time, and returns how many ticks later it is.
func (o *outlet) advance(f harborline.Frame, at time.Duration) (ticks uint32) {
	if ticks = f.Number - o.number; f.Stay != o.stay || f.Track != o.track || o.header.Version == 0 {
		ticks = 1
	}
	o.stay, o.track, o.number, o.header.Version = f.Stay, f.Track, f.Number, 2
	rate := vp8.ClockRate
	if f.Kind == harborline.Audio {
		if unbroken := o.at + time.Duration(ticks)*o.lasts; (at - unbroken).Abs() < soundSlip {
			at = unbroken
		}
		rate, o.lasts = opus.ClockRate, lengthOf(f.Data)
	}
	const step = 500 * time.Microsecond // a whole number of timestamps at either rate, and of any Opus packet
	o.at = max(at.Round(step), o.at+time.Millisecond)
	o.header.Timestamp = uint32(o.at/step) * (rate / uint32(time.Second/step))
	return ticks
}

// lengthOf returns that of a packet of Opus.
func lengthOf(packet []byte) time.Duration {
	return time.Duration(opuspacket.PacketDuration2(packet)) * time.Second / time.Duration(opus.ClockRate)
}

// show reports whether a frame was sent in time to a watcher that can decode it, and whether its sender must be asked for a key frame.
func (s *screen) show(f harborline.Frame) (sent, needsKey bool) {
	if f.From != s.from || s.pc.ConnectionState() != webrtc.PeerConnectionStateConnected {
		return false, false
	}
	late := f.DecodeOnly || overdue(f)
	captured := f.At.Sub(s.began) - f.Age
	if f.Kind == harborline.Audio {
		if late || !s.sound.bound.Load() {
			return false, false
		}
		step := min(s.audio.advance(f, captured), longestGap) // a gap makes the browser conceal the loss
		if s.sounds < probation {
			step, s.sounds = 1, s.sounds+1
		}
		s.audio.header.SequenceNumber += uint16(step)
		return s.sound.WriteRTP(&rtp.Packet{Header: s.audio.header, Payload: f.Data}) == nil && !overdue(f), false
	}
	if f.Key {
		s.learnCodec(codecOf(f.Data))
	}
	track := s.picture.bound.Load()
	if track == nil {
		return false, false // it asked only for sound
	}
	payloadType, offered := track.payloadType(s.codec)
	if s.unshown = ""; s.codec != "" && !offered {
		s.chained, s.unshown = false, fmt.Sprintf("The picture from %s is %s. The gateway passes on only H.264 and VP8, and only if the tool has offered that.", s.from, s.codec)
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
	s.video.advance(f, captured)
	header, pieces := &s.video.header, s.payloads.Payload(pieceBytes, data)
	sent = !late && len(pieces) > 0
	for i, piece := range pieces {
		header.SequenceNumber++
		header.PayloadType, header.Marker = payloadType, i == len(pieces)-1
		if header.Marker && !late && overdue(f) { // without its last packet, it is not shown
			s.chained = false
			return false, true
		}
		sent = track.write(*header, piece) == nil && sent
	}
	return sent && !overdue(f), false
}

// overdue is asked after a frame has been written as well as before, since the gateway may be held up between the two.
func overdue(f harborline.Frame) bool { return f.Age+time.Since(f.At) > harborline.Deadline }

func (s *screen) learnCodec(codec string) {
	if codec == s.codec {
		return
	}
	slog.Info("a watcher's picture comes in this codec", "from", s.from, "codec", codec)
	if s.codec, s.payloads = codec, new(codecs.H264Payloader); codec == webrtc.MimeTypeVP8 {
		s.payloads = &codecs.VP8Payloader{EnablePictureID: true}
	}
}
