package extras

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/proving/media"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// A Track is one that is published. Times of capture are the scenario's.
type Track interface {
	Orders() []frame.Order
	WriteVideo(at time.Duration, encodings []frame.Encoding)
	WriteAudio(at time.Duration, data []byte)
	Close()
}

// A publisher plays one of a party's tracks. After a restart it first writes the ticks that it missed, as the camera does.
type publisher struct {
	*Player
	spec scenario.Track
	// windows are those that are not over. The first has had next ticks, and those before it base.
	windows    scenario.Windows
	base, next uint32
	// recorded counts the ticks of earlier lives.
	recorded uint32
	track    Track
	source   *media.Source
}

// Publishing returns a step for each track.
func (p *Player) Publishing() (steps []Step) {
	for _, spec := range p.Tracks {
		t, kind := &publisher{Player: p, spec: spec, windows: spec.Published(p.Stay)}, record.Kind(spec.Content.Kind().String(), spec.Name)
		for _, line := range record.All[record.Capture](p.Past) {
			if line.Kind == kind {
				t.recorded = uint32(line.Frame) + 1
			}
		}
		steps = append(steps, t.run)
	}
	return steps
}

// run writes the ticks that are due, and publishes and closes the track as its windows say.
func (t *publisher) run(now time.Duration) time.Duration {
	for len(t.windows) > 0 {
		window := t.windows[0]
		at := window[0] + media.VideoTick(t.next)
		if t.spec.Content.Kind() == event.Audio {
			at = window[0] + media.AudioTick(t.next)
		}
		switch {
		case min(at, window[1]) > now:
			return min(at, window[1])
		case at >= window[1]:
			t.track.Close()
			t.windows, t.base, t.next, t.track = t.windows[1:], t.base+t.next, 0, nil
		case t.track == nil:
			var err error
			if t.track, err = t.Call.Publish(t.spec); err != nil {
				return Never // the scenario was validated, so the call has ended
			}
			t.source = media.New(t.Seed(t.spec.Name), media.Options{Lag: t.Encoder.Lag, KeyFramesOnly: t.Encoder.KeyFramesOnly})
		default:
			t.write(at, now-at <= t.MissedAfter && !t.spec.Idle.Contain(at))
			t.next++
		}
	}
	return Never
}

func (t *publisher) write(at time.Duration, filled bool) {
	name, number, log := t.spec.Name, t.base+t.next, t.Log
	if number < t.recorded {
		log, filled = nil, false
	}
	if t.spec.Content.Kind() == event.Audio {
		var data []byte
		if filled {
			data = t.source.Audio(t.next)
		}
		log.TrackAudio(t.Epoch+at, name, number, data)
		t.track.WriteAudio(at, data)
		return
	}
	var encodings []frame.Encoding
	if filled && t.spec.Content == event.Detail {
		encodings = t.source.Slide(t.next, t.track.Orders(), t.spec.Slides)
	} else if filled {
		encodings = t.source.Video(t.next, t.track.Orders())
	}
	numbered := slices.Clone(encodings)
	for i := range numbered {
		numbered[i].Ref += t.base // as receivers number them
	}
	log.TrackVideo(t.Epoch+at, name, number, numbered)
	t.track.WriteVideo(at, encodings)
}
