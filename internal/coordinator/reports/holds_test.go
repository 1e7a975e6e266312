package reports

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
)

// As when the leader dies before it can say that the entry is committed.
func TestAReportIsHeldBeforeItIsApplied(t *testing.T) {
	need.TimeOrCI(t)
	r := newRig(t, 3)
	r.start(0, 1, 2)
	leader := r.leader()
	follower := r.node((leader + 1) % 3)
	r.eventually(follower.current)
	defer follower.node.Pause()()
	r.eventually(func(ctx context.Context) error {
		_, err := r.node(leader).Submit(ctx, submission("call/a"))
		return err
	})
	r.eventually(func(ctx context.Context) error {
		held, err := follower.Holds(ctx, []string{"call/a", "call/b"})
		if err == nil && !slices.Equal(held, []string{"call/a"}) {
			err = fmt.Errorf("it holds %v", held)
		}
		return err
	})
}
