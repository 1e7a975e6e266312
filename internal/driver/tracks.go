package driver

import (
	"cmp"
	"errors"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/share"
)

// ErrTrackClosed refuses a tick of a track that has been closed.
var ErrTrackClosed = errors.New("the track is closed")

// A Track is an endpoint's, under its driver's lock.
type Track struct {
	driver *Driver
	track  *endpoint.Track
}

// Publish starts a track.
func (d *Driver) Publish(what event.Track, priority share.Priority) (t Track, err error) {
	t.driver = d
	stopped := d.capture(func(now time.Duration) { t.track, err = d.endpoint.Publish(now, what, priority) })
	return t, cmp.Or(stopped, err)
}

// Want asks a party for a track, or to stop sending it.
func (d *Driver) Want(party, track string, w endpoint.Want) (err error) {
	stopped := d.capture(func(now time.Duration) { err = d.endpoint.Want(now, party, track, w) })
	return cmp.Or(stopped, err)
}

// AskForTrackKey asks a party for a key frame of a track.
func (d *Driver) AskForTrackKey(from, track string) {
	d.step(func(time.Duration) { d.endpoint.AskForTrackKey(from, track) })
}

// Orders says how to encode the next video frame.
func (t Track) Orders() (orders []frame.Order) {
	t.capture(func(now time.Duration) { orders = cloneOrders(t.track.Orders(now)) })
	return orders
}

// WriteVideo takes a picture's next tick.
func (t Track) WriteVideo(captured time.Time, encodings []frame.Encoding) error {
	at := t.driver.clock.Of(captured)
	return t.capture(func(now time.Duration) { t.track.WriteVideo(now, at, encodings) })
}

// WriteAudio takes a sound's next tick.
func (t Track) WriteAudio(captured time.Time, data []byte) error {
	at := t.driver.clock.Of(captured)
	return t.capture(func(now time.Duration) { t.track.WriteAudio(now, at, data) })
}

// Close ends the track.
func (t Track) Close() { t.capture(t.track.Close) }

func (t Track) capture(f func(now time.Duration)) (err error) {
	stopped := t.driver.capture(func(now time.Duration) {
		if t.track.Closed() {
			err = ErrTrackClosed
		}
		f(now)
	})
	return cmp.Or(stopped, err)
}
