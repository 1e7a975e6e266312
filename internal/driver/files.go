package driver

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/harborline/harborline/internal/endpoint/bulk"
	"github.com/harborline/harborline/internal/endpoint/event"
)

// An Outgoing is an endpoint's, under its driver's lock.
type Outgoing struct {
	driver *Driver
	file   *bulk.Outgoing
}

// An Incoming is an endpoint's, under its driver's lock.
type Incoming struct {
	driver *Driver
	file   *bulk.Incoming
}

// OfferFile begins to send a file.
func (d *Driver) OfferFile(to string, f event.File) (o Outgoing, err error) {
	o.driver = d
	stopped := d.capture(func(now time.Duration) { o.file, err = d.endpoint.OfferFile(now, to, f) })
	return o, cmp.Or(stopped, err)
}

// AnswerOffer gives the file of an offer to answer, which accepts or cancels it.
func (d *Driver) AnswerOffer(id int, answer func(*bulk.Incoming)) (in Incoming, err error) {
	in.driver = d
	stopped := d.capture(func(time.Duration) {
		if in.file, err = d.endpoint.OfferedFile(id); err == nil {
			answer(in.file)
		}
	})
	return in, cmp.Or(stopped, err)
}

// wakeFiles ends the waits of awaitFile, if there is news for any.
func (d *Driver) wakeFiles() {
	if d.endpoint.FilesMoved() && d.filesMoved != nil {
		close(d.filesMoved)
		d.filesMoved = nil
	}
}

// withFile is step, but calls f even after the driver has stopped: a file that has arrived can still be read.
func (d *Driver) withFile(f func()) {
	if d.step(func(time.Duration) { f() }) != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		f()
	}
}

// awaitFile calls try until it reports true.
func (d *Driver) awaitFile(ctx context.Context, try func() bool) error {
	for {
		var done bool
		var moved latch
		ended := cmp.Or(context.Cause(d.ctx), ctx.Err())
		d.withFile(func() {
			if d.filesMoved == nil {
				d.filesMoved = make(latch)
			}
			done, moved = try(), d.filesMoved
		})
		if done {
			return nil
		}
		if ended != nil {
			return ended
		}
		select {
		case <-moved:
		case <-d.ctx.Done():
		case <-ctx.Done():
		}
	}
}

// Write waits for room for all of b.
func (o Outgoing) Write(ctx context.Context, b []byte) (n int, err error) {
	waited := o.driver.awaitFile(ctx, func() bool {
		if err = o.file.Outcome.Err(); err == nil && int64(len(b)-n) > o.file.Unwritten() {
			err = fmt.Errorf("the file was offered as %d bytes, and has more", o.file.Size)
		} else {
			n += o.file.Write(b[n:])
		}
		return n == len(b) || err != nil
	})
	return n, cmp.Or(waited, err)
}

// Wait returns how the file ended.
func (o Outgoing) Wait(ctx context.Context) error {
	var how bulk.Outcome
	waited := o.driver.awaitFile(ctx, func() bool {
		how = o.file.Outcome
		return how != bulk.Open
	})
	return cmp.Or(waited, how.Err())
}

// Progress counts the bytes that have arrived.
func (o Outgoing) Progress() (n int64) {
	o.driver.withFile(func() { n = o.file.Progress() })
	return n
}

// Hurry lets it take room from the picture, or not.
func (o Outgoing) Hurry(on bool) { o.driver.withFile(func() { o.file.Hurry = on }) }

// Cancel gives it up.
func (o Outgoing) Cancel() { o.driver.withFile(o.file.Cancel) }

// Read waits for some bytes, or for the file's end.
func (in Incoming) Read(ctx context.Context, b []byte) (n int, err error) {
	waited := in.driver.awaitFile(ctx, func() bool {
		if n = in.file.Read(b); n == 0 && in.file.Outcome != bulk.Open {
			err = cmp.Or(in.file.Outcome.Err(), io.EOF)
		}
		return n > 0 || err != nil || len(b) == 0
	})
	return n, cmp.Or(waited, err)
}

// Cancel gives it up.
func (in Incoming) Cancel() { in.driver.withFile(in.file.Cancel) }
