package party

import (
	"context"
	"math"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/proving/media"
	"github.com/harborline/harborline/internal/proving/record"
)

// missedAfter tells a pause from a busy machine. A real camera buffers a few frames too.
const missedAfter = 150 * time.Millisecond

// capture runs the camera and the microphone until the script's end.
func (s Script) capture(ctx context.Context, call *harborline.Call, source *media.Source) {
	var video, audio uint32
	recorded := s.pastTicks()
	for {
		tick := min(media.VideoTick(video), media.AudioTick(audio))
		captured := s.Start.Add(tick)
		if tick >= s.Duration || !sleepUntil(ctx, captured) {
			return
		}
		late := time.Since(captured) > missedAfter
		// Writing fails only if the call has, and Hangup will say why.
		if tick == media.AudioTick(audio) {
			call.WriteAudio(captured, s.hear(source, audio, call.AudioOrder(), late, recorded))
			audio++
		} else {
			s.see(call, source, video, late, recorded)
			video++
		}
	}
}

func (s Script) hear(source *media.Source, n uint32, order harborline.AudioOrder, late bool, recorded ticks) (data []byte) {
	if n < recorded[harborline.Audio.String()] {
		return nil
	}
	if !late {
		data = media.Thinned(source.Audio(n), order)
	}
	s.Log.Audio(record.TrueTime(s.Start)+media.AudioTick(n), n, data)
	return data
}

func (s Script) see(call *harborline.Call, source *media.Source, tick uint32, late bool, recorded ticks) {
	past := tick < recorded[harborline.Video.String()]
	n, made, written := source.Film(tick, late || past, call.Orders)
	if !written {
		return
	}
	if !past {
		s.Log.Video(record.TrueTime(s.Start)+media.VideoTick(tick), n, made)
	}
	call.WriteVideo(s.Start.Add(media.VideoTick(tick)), made...)
}

// ticks counts, by kind, what an earlier life of this party has recorded already.
type ticks map[string]uint32

func (s Script) pastTicks() ticks {
	count := ticks{}
	for micros, c := range record.All[record.Capture](s.Past) {
		count[c.Kind] = uint32(c.Frame) + 1
		if c.Kind == harborline.Video.String() { // its numbers leave out the ticks that were not written
			since := time.UnixMicro(micros).Sub(s.Start)
			count[c.Kind] = uint32(math.Round(since.Seconds()*media.VideoRate)) + 1
		}
	}
	return count
}
