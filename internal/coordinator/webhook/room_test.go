package webhook

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/proving/need"
)

// laterReportIsTold has more refused than there is room for reports, and then stores one that the receiver would take.
func laterReportIsTold(t *testing.T, joins, reports int) {
	r := newRig(t, func(e backend.Event) bool { return e.Data.Party != fmt.Sprint("reporter-", reports+1) })
	synctest.Test(t, func(t *testing.T) {
		r.T, r.direct, r.reportRoom, r.reports = t, true, 10_000, reports
		s, stop := r.start()
		defer stop()
		tell(s, strings.Repeat("p", 100), joins)
		time.Sleep(5 * lastRetry)
		if s.Waiting() <= r.reportRoom {
			t.Fatalf("only %d bytes wait", s.Waiting())
		}
		r.locked(func() { r.reports++ })
		time.Sleep(5 * lastRetry)
		r.locked(func() {
			if len(r.got) == 0 {
				t.Error("the later report was not told")
			}
		})
	})
}

func TestJoinsThatAreAlwaysRefusedTakeNoRoomFromReports(t *testing.T) {
	need.TimeOrCI(t)
	laterReportIsTold(t, 50, 1)
}

func TestReportsThatAreAlwaysRefusedStopNoLaterOne(t *testing.T) {
	need.TimeOrCI(t)
	need.Fix(t, "S21b")
	laterReportIsTold(t, 0, 50)
}

func TestAHungDiskHoldsOnlyAFewOfTheOthersRequests(t *testing.T) {
	r := newRig(t, nil)
	s, err := Open(r.config)
	if err != nil {
		t.Fatal(err)
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	s.keeping.Lock() // as a write that hangs does
	defer s.keeping.Unlock()
	ctx, giveUp := context.WithCancel(t.Context())
	held := 10 * answersAtOnce
	for range held {
		asking.Go(func() {
			s.Answer(ctx, Want{Given: []event{{Event: NewEvent(backend.PartyJoined, time.Now(), backend.EventData{})}}})
			r.locked(func() { held-- })
		})
	}
	giveUp()
	r.until("the requests to end", func() bool { return held <= answersAtOnce })
}
