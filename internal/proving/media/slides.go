package media

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// repeatBytes is the size of a frame that shows the same as its reference.
const repeatBytes = 40

// Slide encodes frame n of a screen. Whatever is ordered, it is a whole slide if its reference shows another, or if it has none.
func (s *Source) Slide(n uint32, orders []frame.Order, slides scenario.Slides) (encodings []frame.Encoding) {
	showing := func(n uint32) time.Duration { return VideoTick(n) / slides.Every }
	for _, o := range orders {
		size := repeatBytes
		if o.Key || showing(o.Ref) != showing(n) {
			size = slides.Bytes
		}
		encodings = append(encodings, frame.Encoding{Layer: o.Layer, Key: o.Key, Ref: o.Ref, Data: payload(s.random(n, 2+o.Layer), size)})
	}
	return encodings
}
