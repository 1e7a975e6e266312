package endpoint

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/share"
)

// Why a track cannot be published.
var (
	ErrTooManyTracks  = errors.New("too many tracks")
	ErrForbiddenTrack = errors.New("the token does not allow that track")
	ErrReceiveOnly    = errors.New("the call was joined as ReceiveOnly")
)

// A Track is one picture or sound that this party sends, from when it is published until it is closed.
type Track struct {
	e  *Endpoint
	id event.Stream
	// base counts the ticks of earlier tracks of its name. Its application numbers its own from 0.
	base   uint32
	closed bool
}

// Publish starts a track. A name keeps its content, its stream and its count of frames for the whole stay.
func (e *Endpoint) Publish(now time.Duration, t event.Track, priority share.Priority) (*Track, error) {
	id, err := e.streamFor(t)
	switch {
	case err != nil:
		return nil, err
	case e.c.ReceiveOnly:
		return nil, ErrReceiveOnly
	case !e.c.MaySend.Allow(t.Name), e.c.NoPicture && id.Kind() == event.Video:
		return nil, fmt.Errorf("%w: %q", ErrForbiddenTrack, t.Name)
	case priority < share.Low || priority > share.High:
		return nil, fmt.Errorf("priority %d: want %d to %d", priority, share.Low, share.High)
	}
	e.sender.Open(now-e.dialled, id, t, priority)
	e.book.Publish(id, t.Name)
	e.retellState()
	e.pointing.bases[id] = e.sender.Captured()[id]
	return &Track{e: e, id: id, base: e.pointing.bases[id]}, nil
}

func (e *Endpoint) streamFor(t event.Track) (event.Stream, error) {
	if err := errors.Join(event.CheckTrackName(t.Name), t.Content.Check()); err != nil {
		return 0, err
	}
	all := e.sender.Tracks()
	switch id, found := all.Find(t.Name); {
	case !found:
	case all[id].Open():
		return 0, fmt.Errorf("track %q is published already", t.Name)
	case all[id].Content != t.Content:
		return 0, fmt.Errorf("track %q was published as %s, and a name keeps its content", t.Name, all[id].Content)
	default:
		return id, nil
	}
	for number := 1; number < event.Tracks; number++ {
		if id := event.StreamOf(t.Content.Kind(), number); all[id].Name == "" {
			return id, nil
		}
	}
	return 0, fmt.Errorf("%w: a party can name %d of %v, closed ones included", ErrTooManyTracks, event.Tracks-1, t.Content.Kind())
}

// Close ends the track. It then takes no ticks.
func (t *Track) Close(now time.Duration) {
	if t.capturing() {
		t.closed = true
		t.e.sender.Close(now-t.e.dialled, t.id)
		t.e.retellState()
	}
}

// Closed reports whether the track was.
func (t *Track) Closed() bool { return t.closed }

func (t *Track) capturing() bool { return !t.closed && t.e.capturing() }

// takes counts no tick of a picture that the token rules out, since the ledgers would have each as lost.
func (t *Track) takes(kind event.Kind) bool {
	ruledOut := kind == event.Video && t.e.c.NoPicture
	return t.id.Kind() == kind && t.capturing() && !ruledOut
}

// ownCamera reports that it is the camera, and that its pictures come by no network that could be why they are late.
func (t *Track) ownCamera() bool { return t.id == event.Camera && !t.e.c.Secondhand }

// Orders says how to encode the next video frame: one order for each layer, and none to skip it. They are valid until any track's next.
func (t *Track) Orders(now time.Duration) []frame.Order {
	if !t.takes(event.Video) {
		return nil
	}
	orders := t.e.sender.Orders(now-t.e.dialled, t.id.Track())
	if t.ownCamera() {
		t.e.blame.Asked(now-t.e.dialled, len(orders) > 0)
	}
	for i := 0; t.base > 0 && i < len(orders); i++ {
		o := &orders[i]
		o.Ref, o.Keep = o.Ref-min(o.Ref, t.base), slices.Clone(o.Keep)
		for j := range o.Keep {
			o.Keep[j] -= t.base
		}
	}
	return orders
}

// WriteVideo takes a picture's next tick, with no encodings if it was skipped. Ticks are numbered from 0. It does not keep the data.
func (t *Track) WriteVideo(now, captured time.Duration, encodings []frame.Encoding) {
	if !t.takes(event.Video) {
		return
	}
	at, dated := t.capture(now, captured)
	if !dated {
		encodings = nil
	} else if t.base > 0 {
		encodings = slices.Clone(encodings)
		for i := range encodings {
			encodings[i].Ref += t.base
		}
	}
	if t.ownCamera() && slices.ContainsFunc(encodings, func(e frame.Encoding) bool { return len(e.Data) > 0 }) {
		t.e.blame.Encoded(now-t.e.dialled, at)
	}
	t.e.sender.WriteVideo(now-t.e.dialled, t.id.Track(), at, encodings)
}

// WriteAudio takes a sound's next tick, with no data if it was missed.
func (t *Track) WriteAudio(now, captured time.Duration, data []byte) {
	if !t.takes(event.Audio) {
		return
	}
	at, dated := t.capture(now, captured)
	if !dated {
		data = nil
	}
	t.e.sender.WriteAudio(now-t.e.dialled, t.id.Track(), at, data)
}

// capture counts a tick. The wire cannot date one from before we dialled, which would look younger than it is.
// Such a tick is sent empty, as is one that a recorder must not have.
func (t *Track) capture(now, captured time.Duration) (at time.Duration, dated bool) {
	at = min(captured, now) - t.e.dialled
	t.e.book.Capture(t.id, at)
	return max(at, 0), at >= 0 && !t.e.predatesRecorder(now-t.e.dialled, at)
}

// Orders is the camera's.
func (e *Endpoint) Orders(now time.Duration) []frame.Order {
	return (&Track{e: e, id: event.Camera}).Orders(now)
}

// WriteVideo is the camera's.
func (e *Endpoint) WriteVideo(now, captured time.Duration, encodings []frame.Encoding) {
	(&Track{e: e, id: event.Camera}).WriteVideo(now, captured, encodings)
}

// WriteAudio is the microphone's.
func (e *Endpoint) WriteAudio(now, captured time.Duration, data []byte) {
	(&Track{e: e, id: event.Microphone}).WriteAudio(now, captured, data)
}
