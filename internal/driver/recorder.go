package driver

import (
	"context"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
)

// A Recorder is for a reader that keeps frames without decoding them, and must say which it lacks. It is no part of the SDK.
type Recorder struct{ driver *Driver }

type recorderKey struct{}

// WithRecorder returns a context to join one call with, and that call's Recorder.
func WithRecorder(ctx context.Context) (context.Context, *Recorder) {
	r := new(Recorder)
	return context.WithValue(ctx, recorderKey{}, r), r
}

// ServeRecorder gives the context's Recorder, if it has one, this call. The others are told that any codec will do.
func (d *Driver) ServeRecorder(ctx context.Context) {
	if r, ok := ctx.Value(recorderKey{}).(*Recorder); ok {
		r.driver = d
		d.step(func(time.Duration) { d.endpoint.SetDecoders(endpoint.H264 | endpoint.VP8 | endpoint.AV1) })
	}
}

// Attendance lists who is in the call, and what each is sending.
func (r *Recorder) Attendance() (all []endpoint.Attendee) {
	r.driver.step(func(now time.Duration) { all = r.driver.endpoint.Attendance(now) })
	return all
}
