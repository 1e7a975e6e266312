package coordinator

import (
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/s3test"
)

func TestReportsAreFoundByPartyAndDateAndExplainedBeforeAndAfterSealing(t *testing.T) {
	need.TimeOrCI(t)
	const anna = "urn:clinic:anna&co"
	s, storage := newSite(t, 1, time.Hour), s3test.Start(t, nil)
	s.startAll()
	for n := range 12 {
		r := report.Report{Call: fmt.Sprint("c", n), Party: []string{anna, anna + "2", "bob"}[n%3], Started: time.Now()}
		r.Streams = []report.Stream{{From: anna, Seconds: 9, BadSeconds: 2, Spells: report.Spells{{At: 3, Seconds: 2, Cause: report.Relay, Leg: "relay:eu-1"}}}}
		token, _ := s.keys.JoinToken(r.Call, r.Party, time.Now(), time.Hour)
		must(t, s.Deliver(t.Context(), s.addrs, token, r))
		must(t, s.Deliver(t.Context(), s.addrs, token, r))
	}
	says := func(request, text string) bool {
		_, body := s.ask(request, s.operator, "")
		return strings.Contains(body, text)
	}
	if !says("GET /metrics", `{cause="relay",region="other"} 24`) {
		t.Error("each report's bad seconds are not counted once")
	}
	find := func(filter url.Values) (found []client.Listed) {
		for page := (client.Page{More: true}); page.More; found = append(found, page.Reports...) {
			var err error
			page, err = s.Search(t.Context(), s.addr, s.operator, page.Next, true, filter)
			must(t, err)
		}
		return found
	}
	all := find(nil)
	check := func() {
		for _, party := range []string{"", anna, "nobody"} {
			since, until := all[2].Stored, all[8].Stored.Add(time.Millisecond)
			filter := url.Values{"since": {since.Format(time.RFC3339Nano)}, "until": {until.Format(time.RFC3339Nano)}, "party": strings.Fields(party)}
			want := slices.DeleteFunc(slices.Clone(all), func(l client.Listed) bool {
				var r report.Report
				json.Unmarshal(l.Report, &r)
				others := party != "" && r.Party != party
				return others || l.Stored.Before(since) || !l.Stored.Before(until)
			})
			if got := find(filter); fmt.Sprint(got) != fmt.Sprint(want) {
				t.Errorf("%v: got %d reports, want %d", filter, len(got), len(want))
			}
		}
		if !says("GET /v1/calls/c1/explanation", "2 to relay eu-1") {
			t.Error("the relay is not named")
		}
	}
	check()
	s.stopAll()
	s.configs[0].Store.Bucket, _ = sealed.Open(storage.URL)
	s.configs[0].Store.SealAfter = time.Second
	s.startAll()
	s.within(time.Minute, "the reports are not sealed", func() bool { return says("GET /metrics", "store_sealed 12") })
	check()
	for _, bad := range []string{"reports?party=", "reports?party=a%20b", "reports?since=today", "reports?since=2027-01-02T00:00:00Z&until=2027-01-01T00:00:00Z", "live?limit=0"} {
		if !says("GET /v1/"+bad, "malformed") {
			t.Errorf("%s was taken", bad)
		}
	}
}
