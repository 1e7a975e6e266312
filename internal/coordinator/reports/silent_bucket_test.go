package reports

import (
	"context"
	"errors"
	"testing"

	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/s3test"
)

// On a busy machine any node may miss a survey.
func TestACoordinatorWithAnotherBucketHoldsUpSealingThoughItFallsSilent(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	r := newRig(t, 3)
	r.useStorage(s3test.Start(t, nil), DefaultRetention)
	var err error
	r.configs[2].Bucket, err = sealed.Open(s3test.Start(t, nil).URL)
	r.must(err)
	r.start(0, 1, 2)
	r.haveAll(0, 1, 2)
	r.stop(2)
	r.eventually(func(context.Context) error {
		for _, a := range r.node(0).node.Answers() {
			if a.ID == 2 && a.Fit {
				return errors.New("it has not been missed yet")
			}
		}
		return nil
	})
	if r.node(0).otherBucket() == nil {
		t.Error("its bucket has been forgotten")
	}
}
