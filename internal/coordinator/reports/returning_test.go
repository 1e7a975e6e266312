package reports

import (
	"context"
	"errors"
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
)

// The two that are up must not acknowledge: the one that went could later join an old disk of either, and know nothing of it.
func TestTheStoreSaysThatItWaitsWhenOneNodeReturnsAsAnotherGoesAndOpensWithItsReplacement(t *testing.T) {
	need.Time(t)
	t.Parallel()
	r := newRig(t, 3)
	r.start(0, 1, 2)
	r.submit(0, 10)
	r.haveAll(0, 1, 2)
	r.stop(2)
	r.member(2, false)
	r.submit(0, 10)
	r.stop(1)
	r.start(2)
	r.eventually(func(context.Context) error {
		if r.node(0).Status().Err == nil || r.node(2).Status().Err == nil {
			return errors.New("one says that it is ready")
		}
		return nil
	})
	r.wipe(1)
	r.start(1)
	r.submit(2, 10)
	r.haveAll(0, 1, 2)
}
