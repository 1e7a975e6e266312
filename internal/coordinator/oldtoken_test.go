package coordinator

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/report"
)

func TestATokenThatIsOlderThanTheRetentionFilesForTheStayThatItHad(t *testing.T) {
	t.Parallel()
	s, issued := layOut(t, 1, time.Hour), time.Now().Add(-2*time.Hour)
	s.startAll()
	token, err := s.keys.JoinToken("c1", "tech", issued, 24*time.Hour)
	must(t, err)
	s.stubFor(token, 7)
	r := report.Report{Call: "c1", Party: "tech", Issued: issued.Unix(), Stay: report.StayName(7), Started: time.Now()}
	for range 2 {
		must(t, s.Deliver(t.Context(), s.addrs, token, r))
	}
	s.stubFor(token, 9)
	behind := r
	behind.Stay, behind.Started = report.StayName(9), issued
	must(t, s.Deliver(t.Context(), s.addrs, token, behind))
	r.Stay = report.StayName(8)
	if err := s.Deliver(t.Context(), s.addrs, token, r); !client.Final(err) {
		t.Errorf("a stay that it never had gets %v", err)
	}
}

func TestACoordinatorWithAMistypedRetentionCallsNoReportTooOld(t *testing.T) {
	s, issued := newSite(t, 3, time.Hour), time.Now().Add(-10*time.Minute)
	s.configs[0].Store.Retention = time.Minute
	s.startAll()
	token, err := s.keys.JoinToken("c1", "tech", issued, 24*time.Hour)
	must(t, err)
	r := report.Report{Call: "c1", Party: "tech", Started: time.Now()}
	s.within(time.Minute, "the report is refused", func() bool { return s.Deliver(t.Context(), s.addrs[:1], token, r) == nil })
}

func TestADeviceBearsOutALeapOfTheClocksOnlyAsFarAsItsToken(t *testing.T) {
	s, now := newSite(t, 1, time.Hour), time.Now()
	s.startAll()
	s.stopAll()
	memo := filepath.Join(s.configs[0].Store.Dir, "memo.json")
	must(t, os.WriteFile(memo, fmt.Appendf(nil, `{"sure": %d}`, now.Add(-10*time.Hour).UnixMilli()), 0o600))
	s.startAll()
	issued := now.Add(-5 * time.Hour)
	token, err := s.keys.JoinToken("c1", "tech", issued, 24*time.Hour)
	must(t, err)
	s.stubFor(token, 7)
	r := report.Report{Call: "c1", Party: "tech", Issued: issued.Unix(), Stay: report.StayName(7), Started: now}
	s.within(time.Minute, "the report is refused", func() bool { return s.Deliver(t.Context(), s.addrs, token, r) == nil })
	var saved struct{ Sure int64 }
	s.within(time.Minute, "the report bears out nothing", func() bool {
		text, _ := os.ReadFile(memo)
		return json.Unmarshal(text, &saved) == nil && saved.Sure >= issued.Unix()*1000
	})
	if past := time.UnixMilli(saved.Sure).Sub(issued); past > time.Hour {
		t.Errorf("it is sure of a date %v past the token's", past)
	}
}
