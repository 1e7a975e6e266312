package send

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// soundTap counts the copies of sound that leave before a resend could.
type soundTap struct {
	*call
	copies int
}

func (s *soundTap) SealMedia(now time.Duration, p route.Path, to wire.Mask, b []byte) (wire.Datagram, uint32, bool) {
	var m body.Media
	if m.Parse(b) == nil {
		for _, a := range m.Audio {
			if now-a.Captured < 4*oneLeg {
				s.copies++
			}
		}
	}
	return s.call.SealMedia(now, p, to, b)
}

func TestSoundIsCopiedAtOnceOnlyUnderLoss(t *testing.T) {
	const seeds, span, frames = 4, 5 * time.Second, 250
	for _, want := range []struct{ loss, least, most float64 }{{0, 0.95, 1.05}, {0.12, 1.5, 3}} {
		var mean float64
		for seed := range uint64(seeds) {
			c := &soundTap{call: newCall(seed)}
			c.sender = New(Config{Network: c, Events: func(time.Duration, event.Event) {}})
			c.sender.Add(0, listener, "listener")
			c.lies = []lie{{media: func(r *rand.Rand) []time.Duration {
				if r.Float64() < want.loss {
					return nil
				}
				return []time.Duration{0}
			}}}
			c.run(t, span)
			c.copies = 0
			c.run(t, span)
			mean += float64(c.copies) / frames / seeds
		}
		if t.Logf("%.2f copies at a loss of %v", mean, want.loss); mean < want.least || mean > want.most {
			t.Errorf("want %v to %v", want.least, want.most)
		}
	}
}
