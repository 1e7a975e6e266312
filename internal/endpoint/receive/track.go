package receive

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/playout"
)

// A layer is left out of reports once nothing of it has come for layerLingers.
const layerLingers = 3 * time.Second

// A track is one stream of the sender's. Only video has layers.
type track struct {
	*playout.Stream
	id      event.Stream
	layers  [frame.MaxLayers]*layer
	needKey bool
	// seconds is nil until it has been wanted. The microphone and the camera share theirs.
	seconds *seconds
	// resuming says that nothing has played since it was not wanted.
	resuming bool
}

// take adds a symbol to its layer, and passes on the frames that it makes usable.
func (t *track) take(now time.Duration, m *body.Media, plausible func(uint32) bool, usable func(playout.Frame)) {
	if t.layers[m.Layer] == nil {
		t.layers[m.Layer] = &layer{index: m.Layer}
	}
	t.layers[m.Layer].usedAt = now
	t.layers[m.Layer].take(m, plausible, func(f playout.Frame) {
		if t.needKey && f.Key {
			t.startAt(f.Number)
		}
		f.Track, f.Sated, f.Secondhand = t.id.Track(), m.Sated, m.Secondhand
		usable(f)
	}, t.Undecodable)
}

// startAt takes the key frame that was asked for. The decoder may have nothing older, so nothing older is listed again.
func (t *track) startAt(key uint32) {
	t.needKey = false
	for _, l := range t.layers {
		if l == nil {
			continue
		}
		if l.recent.Newest < key {
			l.recent.Usable = 0
		} else {
			l.recent.Usable &= 2<<(l.recent.Newest-key) - 1
		}
	}
}

// shed gives up on what waits to be read. The decoder then misses references, so it starts afresh.
func (t *track) shed() {
	if t.Drop(); t.id.Kind() == event.Video {
		for i, l := range t.layers {
			if l != nil {
				t.layers[i] = &layer{index: i, floor: l.floor} // what was handed over must not come again
			}
		}
		t.needKey = true
	}
}

// picture says what the decoder can use.
func (t *track) picture(now time.Duration) body.Picture {
	p := body.Picture{NeedKey: t.needKey}
	for i, l := range t.layers {
		if l != nil && l.usedAt+layerLingers > now && !t.needKey { // or the sender would go on from what is listed
			p.Layers[i] = l.recent
		}
	}
	return p
}
