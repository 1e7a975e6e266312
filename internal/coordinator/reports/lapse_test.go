package reports

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestTheStoreDropsTheRemovalsThatTheRosterHasAndNoOthers(t *testing.T) {
	need.TimeOrCI(t)
	r, now := newRig(t, 1), time.Now().Unix()
	r.start(0)
	s := r.node(r.leader())
	for _, at := range []int64{now - 300, now - 400, now - 200, now - 100, now - 500} {
		r.must(s.Remove(t.Context(), meet.Removal{Call: "c", At: at, Until: at + int64(meet.RemovalLife/time.Second)}))
	}
	r.must(s.Remove(t.Context(), meet.Removal{Call: "due sooner", At: now, Until: now + 3600}))
	r.must(s.OpenStays(t.Context(), append(ForgottenLine(now-200, now), ForgottenLine(now+3600, now)...))) // the second by a wrong clock
	r.stop(0)
	r.start(0)
	r.eventually(func(context.Context) error {
		if left, _ := r.node(0).Removals().Read(); len(left) != 3 || left[0].At != now-100 {
			return fmt.Errorf("it has %v", left)
		}
		return nil
	})
}
