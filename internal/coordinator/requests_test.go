package coordinator

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestAQueryThatDoesNotParseIsRefusedAndBearerMayBeInAnyCase(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	for _, path := range []string{"/v1/reports?party=a;b", "/v1/live?party=100%"} {
		if status, _ := s.ask("GET "+path, s.operator, ""); status != http.StatusBadRequest {
			t.Errorf("%s gets %d", path, status)
		}
	}
	req, _ := http.NewRequest("GET", "https://"+s.addr+"/v1/relays", nil)
	req.Close = true
	req.Header.Set("Authorization", "bearer "+s.operator)
	resp, err := (&http.Transport{TLSClientConfig: s.keys.Pin.ClientTLS(auth.Coordinator)}).RoundTrip(req)
	must(t, err)
	if resp.Body.Close(); resp.StatusCode != http.StatusOK {
		t.Errorf("bearer gets %d", resp.StatusCode)
	}
}

func TestAForgedTokenSpendsNothingOfThePartyThatItNames(t *testing.T) {
	need.Time(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	pendingReport := s.joinSigning(s.token("thief", 0)).write(0)
	forged := layOut(t, 1, time.Hour).token("victim", 0)
	for i := range 2 * newLimits().asking.Burst {
		err := s.Submit(t.Context(), s.addr, forged+report.SignatureMark+pendingReport.Signature, pendingReport.Report)
		if refused, ok := errors.AsType[*refusal](err); !ok || refused.Status == http.StatusTooManyRequests {
			t.Fatalf("request %d got %v", i, err)
		}
	}
}

func TestCommasInANameAreNotCountedAsValues(t *testing.T) {
	r := report.Report{Call: "c", Party: "a", Started: time.Now(), Region: `\"`}
	r.Streams = slices.Repeat([]report.Stream{{From: strings.Repeat(",", 254)}}, 40)
	body, _ := json.Marshal(r)
	_, err := parseReport(r.ID(), r.Party, body, new(report.Report))
	must(t, err)
}
