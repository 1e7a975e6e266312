package reports

import (
	"context"
	"errors"
	"math"
	"testing"
)

func TestANodeWhoseDiskHasFailedFollowsTheOthersReports(t *testing.T) {
	r := running(t)
	r.node(2).fail(errors.New("it is corrupt"))
	r.eventually(func(ctx context.Context) error {
		page, err := r.node(2).Follow(ctx, 10)
		if err == nil && (len(page.Records) != len(r.acked)-10 || page.Records[0].Position != 11) {
			t.Errorf("after 10 of %d it has %d", len(r.acked), len(page.Records))
		}
		return err
	})
	if page, err := r.node(2).Follow(t.Context(), math.MaxInt64); err != nil || int(page.Last) != len(r.acked) {
		t.Errorf("the end is at %d: %v", page.Last, err)
	}
}
