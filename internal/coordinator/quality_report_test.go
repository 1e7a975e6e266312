package coordinator

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAReportOfSecondsThatCannotHavePassedIsStoredAndNotCounted(t *testing.T) {
	s := newSite(t, 1, time.Hour)
	s.startAll()
	body := fmt.Sprintf(`{"call":"c1","party":"a","started":%q,"streams":[{"seconds":999999,"bad_seconds":999999}]}`, time.Now().Format(time.RFC3339))
	s.within(time.Minute, "the report is not stored", func() bool {
		status, _ := s.ask("PUT /v1/reports/c1/a", s.token("a", 0), body)
		return status == 204
	})
	if _, page := s.ask("GET /metrics", s.operator, ""); !strings.Contains(page, `reported_seconds_total{region="other"} 0`) {
		t.Error("it was counted")
	}
}
