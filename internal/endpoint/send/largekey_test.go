package send

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/clock"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/media"
)

// A shared screen's frames are tiny, but for those that bring a new page. They are as large as the page needs, whatever is ordered.
// Such a frame comes too late to show. Those after it must play once it is through.
var largeFrames = []struct{ kbps, bytes int }{
	{400, 30_000}, {400, 40_000}, {1000, 40_000}, {1000, 100_000}, {2000, 100_000}, {20_000, 500_000}, {20_000, 1_000_000},
}

func TestThePictureStartsHoweverLongItsKeyFrameTakes(t *testing.T) {
	for _, large := range largeFrames {
		t.Run(fmt.Sprint(large), func(t *testing.T) {
			share(t, large.kbps, func(_ uint32, o frame.Order) int {
				if o.Key {
					return large.bytes
				}
				return 300
			})
		})
	}
}

func TestThePictureGoesOnHoweverLongANewPageTakes(t *testing.T) {
	const turned = 90 // the frame at which the page is
	for _, large := range largeFrames {
		t.Run(fmt.Sprint(large), func(t *testing.T) {
			share(t, large.kbps, func(number uint32, o frame.Order) int {
				if number >= turned && (o.Key || o.Ref < turned) {
					return large.bytes
				}
				return 300
			})
		})
	}
}

// share sends frames of the given sizes over a clean link for 30 s, and wants two in three to play.
func share(t *testing.T, kbps int, size func(number uint32, o frame.Order) int) {
	c := newCall(0)
	thin := func(d wire.Datagram) {
		bytes := time.Duration(len(d.Data) - wire.HeaderSize + body.Overhead)
		c.free = max(c.free, c.now) + bytes*(8*time.Millisecond/time.Duration(kbps)-perByte)
		c.upload(d)
	}
	shown, last := 0, time.Duration(0)
	for ; c.now < 30*time.Second; c.now += step {
		for len(c.agenda) > 0 && c.agenda[0].at <= c.now {
			next := c.agenda[0]
			c.agenda = c.agenda[1:]
			next.do(next.at)
		}
		if c.now%(25*time.Millisecond) == 0 {
			c.lead.Claimed(c.now, c.now, clock.Claim{}) // their clocks agree
			c.report()
		}
		captured := c.sender.Captured()
		if n := captured[event.Audio]; c.now >= media.AudioTick(n) {
			c.sender.WriteAudio(c.now, c.now, c.source.Audio(n))
		}
		if n := captured[event.Video]; c.now >= media.VideoTick(n) {
			var made []frame.Encoding
			for _, o := range c.sender.Orders(c.now) {
				made = append(made, frame.Encoding{Layer: o.Layer, Key: o.Key, Ref: o.Ref, Data: make([]byte, size(n, o))})
			}
			c.sender.WriteVideo(c.now, c.now, made)
		}
		c.sender.Poll(c.now, thin)
		for f, ok := c.receiver.Read(c.now); ok; f, ok = c.receiver.Read(c.now) {
			if f.Kind == event.Video && !f.DecodeOnly {
				shown, last = shown+1, c.now
			}
		}
	}
	if shown < 600 {
		t.Errorf("%d pictures played in 30 s, the last at %v", shown, last)
	}
}
