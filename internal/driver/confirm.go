package driver

import (
	"context"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
)

// A Confirmer is for a reader that may drop what it has read, as the gateway does. In a call that
// was joined with one, a frame counts as played only once it says so, and those that it writes are marked as secondhand. It is no part of the SDK.
type Confirmer struct{ driver *Driver }

type confirmerKey struct{}

// WithConfirmer returns a context to join one call with, and that call's Confirmer.
func WithConfirmer(ctx context.Context) (context.Context, *Confirmer) {
	c := new(Confirmer)
	return context.WithValue(ctx, confirmerKey{}, c), c
}

// ConfirmerOf returns the context's Confirmer, or nil.
func ConfirmerOf(ctx context.Context) *Confirmer {
	c, _ := ctx.Value(confirmerKey{}).(*Confirmer)
	return c
}

// Confirm gives the verdict on a frame that was read.
func (c *Confirmer) Confirm(from string, stay int, kind event.Kind, track string, number uint32, played bool) {
	lost := event.Undecodable
	if played {
		lost = ""
	}
	c.driver.step(func(now time.Duration) { c.driver.endpoint.Confirm(now, from, stay, kind, track, number, lost) })
}
