package coordinator

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// The calls are put straight into the log.
func TestEveryCallIsListedAfterARestart(t *testing.T) {
	need.TimeOrCI(t)
	const calls, atOnce = 40_000, 1000
	s := newSite(t, 1, time.Hour)
	c := s.configs[0]
	filler := newCell(c)
	must(t, filler.Open())
	for page := range calls / atOnce {
		var joins []roster.Entry
		for i := range atOnce {
			certificate := meet.Certificate{Party: "tech", Issued: time.Now().Add(time.Minute).Unix()}
			joins = append(joins, roster.Entry{Join: &roster.Join{Call: fmt.Sprint(page, "-", i), Badge: certificate, Idle: true}})
		}
		s.within(time.Minute, "the joins are not committed", func() bool { return filler.Commit(t.Context(), joins...) == nil })
	}
	must(t, filler.Close())
	s.startAll()
	listed := 0
	for after, more := "", true; more; {
		var page backend.LivePage
		s.within(time.Minute, "there is no listing", func() bool {
			status, body := s.ask("GET /v1/live?after="+after, s.operator, "")
			return status == http.StatusOK && json.Unmarshal([]byte(body), &page) == nil
		})
		listed, after, more = listed+len(page.Calls), page.Next, page.Next != ""
	}
	if listed != calls {
		t.Errorf("%d of %d are listed", listed, calls)
	}
}

// Four times as many dial at once as the listener holds, and each leaves its connection open.
func TestAHerdGetsThroughAFullListener(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	s.configs[0].MaxConnections = 64
	s.startAll()
	var herd errgroup.Group
	deadline := time.Now().Add(2 * time.Minute)
	for i := range 4 * s.configs[0].MaxConnections {
		party := client.New(s.keys.Pin, nil)
		defer party.End()
		token, _ := s.keys.JoinToken(strconv.Itoa(i), "tech", time.Now(), time.Hour)
		herd.Go(func() error {
			for {
				w, err := party.Hello(t.Context(), s.addr, token, meet.Hello{})
				if w.Place != nil {
					return nil
				} else if time.Now().After(deadline) {
					return fmt.Errorf("party %d has no place: %v", i, err)
				}
				time.Sleep(time.Duration(100+4*i) * time.Millisecond)
			}
		})
	}
	must(t, herd.Wait())
}

func TestASecondOfAFleetsDeletesIsNotRationed(t *testing.T) {
	s := &server{limits: newLimits(), cell: newCell(newSite(t, 1, time.Hour).configs[0])}
	for i := range 1000 {
		if refused := s.chargeRemoval(auth.Claims{Scope: backend.Calls}, meet.Removal{Call: strconv.Itoa(i)}); refused != nil {
			t.Fatalf("number %d gave %v", i, refused)
		}
	}
}

// Its backend ends every call once the parties have left.
func TestEndingsOfEmptyCallsLeaveRoomToPutSomebodyOut(t *testing.T) {
	need.TimeOrCI(t)
	s := &server{limits: newLimits(), cell: newCell(newSite(t, 1, time.Hour).configs[0])}
	all, now := rosterOf(s.cell), s.cell.Now()
	for i := range mostRemovals - reservedRemovals {
		all.Apply(now, roster.Entry{Remove: []meet.Removal{{Call: strconv.Itoa(i), At: seconds(now)}}})
	}
	all.Apply(now, roster.Entry{Join: &roster.Join{Call: "live", Badge: meet.Certificate{Party: "tech"}}})
	may := func(r meet.Removal) bool { return s.chargeRemoval(auth.Claims{Scope: backend.Calls}, r) == nil }
	if empty, live, party := may(meet.Removal{Call: "empty"}), may(meet.Removal{Call: "live"}), may(meet.Removal{Call: "empty", Party: "eve"}); empty || !live || !party {
		t.Errorf("it may end an empty call: %v, a live one: %v, and remove a party: %v", empty, live, party)
	}
}
