package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/pion/interceptor"
	"github.com/pion/rtcp"
	"github.com/pion/webrtc/v4"
)

const (
	videoTick = time.Second / 30
	audioTick = time.Second / 50
	// askAfter a frame, the next is planned: as late as leaves time to tell the browser before its camera ticks.
	askAfter = 15 * time.Millisecond
	// A camera may be this many ticks behind before they are counted as skipped, and a microphone this many.
	videoSlack = 2
	audioSlack = 10
	// remindEvery is how often a key frame is asked for again. Chromium heeds one request in 300 ms.
	remindEvery = 100 * time.Millisecond
)

// A studio writes what the browser captures to the call, and skips the ticks for which there is nothing.
type studio struct {
	call  Call
	board *board
	start time.Time
	ask   *time.Timer

	mu        sync.Mutex
	director  director
	lead      int // the most ticks that the camera has been ahead, beyond videoSlack
	sounds    int
	publisher *session
	ssrc      uint32
	reminded  time.Time
}

func newStudio(call Call, b *board) *studio {
	return &studio{call: call, board: b, director: director{target: newTarget()}, start: time.Now(), ask: time.NewTimer(0)}
}

func (s *studio) run(ctx context.Context) {
	for {
		select {
		case <-s.ask.C:
			s.tick()
		case <-ctx.Done():
			return
		}
	}
}

func (s *studio) tick() {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	// Writing fails only if the call has, and then the party leaves.
	for ; s.sounds < int(now.Sub(s.start)/audioTick)-audioSlack; s.sounds++ {
		s.call.WriteAudio(now, nil)
	}
	// A camera that has run ahead sets the pace, or once it was held no tick would be skipped until the clock caught up.
	s.lead = max(s.lead, int(s.director.number)-int(now.Sub(s.start)/videoTick)-videoSlack)
	for int(s.director.number)-s.lead < int(now.Sub(s.start)/videoTick)-videoSlack {
		s.director.skip()
		s.call.WriteVideo(now)
	}
	s.plan(now)
	s.ask.Reset(videoTick)
}

// plan gets the next frame's orders if it has none yet, and passes them on.
func (s *studio) plan(now time.Time) {
	d := &s.director
	if d.ordered {
		return
	}
	d.order(s.call.Orders(), s.board.worstLossPct())
	s.board.change(func(status *Status) {
		status.Kbps, status.Hold, status.Halved = int(d.target.rate()), d.held > 0, d.target.halved
	})
	if s.publisher == nil {
		return
	}
	var packets []rtcp.Packet
	if d.wantsKey() && now.Sub(s.reminded) > remindEvery {
		packets, s.reminded = append(packets, &rtcp.PictureLossIndication{MediaSSRC: s.ssrc}), now
	}
	if !s.publisher.steersItself {
		packets = append(packets, &rtcp.ReceiverEstimatedMaximumBitrate{Bitrate: float32(d.target.kbps+besideVideoKbps) * 1000, SSRCs: []uint32{s.ssrc}})
	}
	if len(packets) > 0 {
		_ = s.publisher.pc.WriteRTCP(packets) // the next tick says it again
	}
}

// besideVideoKbps is what a browser takes off an estimate for audio and headers.
const besideVideoKbps = 80

// take makes a session the source of the party's media.
func (s *studio) take(from *session) {
	from.pc.OnTrack(func(track *webrtc.TrackRemote, receiver *webrtc.RTPReceiver) {
		go readRTCP(receiver.ReadRTCP, func(rtcp.Packet) {})
		if track.Kind() == webrtc.RTPCodecTypeAudio {
			s.hear(track)
			return
		}
		s.mu.Lock()
		s.publisher, s.ssrc = from, uint32(track.SSRC())
		s.mu.Unlock()
		s.see(track)
	})
}

func (s *studio) hear(track *webrtc.TrackRemote) {
	for clock := AudioClock; ; {
		packet, _, err := track.ReadRTP()
		if err != nil {
			return
		}
		captured := clock.Captured(packet.Timestamp, time.Now())
		s.mu.Lock()
		s.sounds++
		s.call.WriteAudio(captured, packet.Payload)
		s.mu.Unlock()
	}
}

func (s *studio) see(track *webrtc.TrackRemote) {
	frames, codec := assembler{}, ""
	for clock := VideoClock; ; {
		packet, _, err := track.ReadRTP()
		if err != nil {
			return
		}
		if now := track.Codec().MimeType; now != codec { // a sender may change to any that was negotiated
			frames, codec = assembler{format: formatOf(now)}, now
		}
		if picture, ok := frames.add(packet); ok {
			s.film(clock.Captured(packet.Timestamp, time.Now()), picture)
		}
	}
}

func (s *studio) film(captured time.Time, p picture) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.plan(time.Now())
	s.call.WriteVideo(captured, s.director.film(p)...)
	s.ask.Reset(askAfter)
}

func readRTCP(read func() ([]rtcp.Packet, interceptor.Attributes, error), each func(rtcp.Packet)) {
	for {
		packets, _, err := read()
		if err != nil {
			return
		}
		for _, p := range packets {
			each(p)
		}
	}
}
