package sdk_test

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestAPartyThatNeverHadAPlaceLeavesNoTokenInItsOutbox(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	need.Fix(t, "K62")
	token, outbox := localtest.ForeignToken(t), client.Outbox{Dir: t.TempDir()}
	call, err := harborline.Join(t.Context(), localtest.SpareAddr(t), token, harborline.Options{Outbox: outbox.Dir})
	if err != nil {
		t.Fatal(err)
	}
	hurried, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	call.Hangup(hurried)
	if pendingReports, err := outbox.Pending(); len(pendingReports) != 1 || pendingReports[0].Token == token {
		t.Errorf("want one letter without the token, and the outbox has %d: %v", len(pendingReports), err)
	}
}
