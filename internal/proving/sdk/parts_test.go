package sdk_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

// A clinic stays in its room while patients come and go. With names this long, a part holds about 20 of them.
func TestALongReportIsStoredInPartsAndItsCallReconciles(t *testing.T) {
	need.Time(t)
	t.Parallel()
	const visits = 24
	cluster, long := localtest.Start(t, "a"), strings.Repeat("x", 60)
	room := caller{name: long + "room"}.join(t, cluster)
	for n := range visits {
		patient := caller{name: fmt.Sprint(long, n)}.join(t, cluster)
		watch(t, patient).video(1)
		hangUp(t, patient)
	}
	last := hangUp(t, room)[0]

	operator, _ := cluster.Keys.OperatorToken("test", time.Now(), time.Hour)
	call, err := cluster.Client.Call(limited(t), cluster.Coordinators[0].Addr, operator, room.ID())
	if err != nil || !call.Reconciled || last.Parts == 0 || len(call.Reports) != visits+1+last.Parts {
		t.Fatalf("reconciled is %v, with %d reports and %d parts: %v", call.Reconciled, len(call.Reports), last.Parts, err)
	}
	ledgers, streams := 0, 0
	for _, r := range call.Reports {
		if r.Stay == last.Stay {
			ledgers, streams = ledgers+len(r.Ledgers), streams+len(r.Streams)
		}
	}
	if ledgers != 4*visits || streams != visits {
		t.Errorf("the room filed %d ledgers and %d streams of %d visits", ledgers, streams, visits)
	}
	if part, err := cluster.Client.Get(limited(t), cluster.Coordinators[0].Addr, operator, last.ID()+".1"); err != nil || part.Part != 1 {
		t.Errorf("its first part is %+v, %v", part, err)
	}
}
