package coordinator

import (
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/table"
)

func TestBadSecondsAreCountedOnlyUnderTheRelaysRegions(t *testing.T) {
	m := metrics{registry: prometheus.NewRegistry()}
	q := newQuality(promauto.With(m.registry), "", func() []table.Entry { return []table.Entry{{Region: "eu"}} })
	spells := report.Spells{{Seconds: 2, Cause: report.Relay}, {At: 9, Seconds: 3, Cause: report.Uplink}}
	for _, region := range []string{"eu", "eu", "atlantis"} {
		q.count(0, 1, report.Report{Region: region, Streams: []report.Stream{{Seconds: 50, BadSeconds: 5, Spells: spells}, {Seconds: 10, BadSeconds: 7}}})
	}
	page := httptest.NewRecorder()
	m.handler().ServeHTTP(page, httptest.NewRequest("GET", "/metrics", nil))
	for _, want := range []string{
		`reported_seconds_total{region="eu"} 120`, `reported_seconds_total{region="other"} 60`,
		`{cause="relay",region="eu"} 4`, `{cause="uplink",region="other"} 3`, `{cause="unknown",region="eu"} 14`, `{cause="device",region="eu"} 0`,
	} {
		if !strings.Contains(page.Body.String(), want+"\n") {
			t.Errorf("no %s in\n%s", want, page.Body)
		}
	}
}

func TestOneTokenCannotOutweighARegionInTheQualityMetrics(t *testing.T) {
	m := metrics{registry: prometheus.NewRegistry()}
	q := newQuality(promauto.With(m.registry), "", func() []table.Entry { return nil })
	for range 100 {
		q.count(0, 1, report.Report{Streams: []report.Stream{{Seconds: 2e6, BadSeconds: 2e6}}})
	}
	q.count(0, 2, report.Report{Streams: []report.Stream{{Seconds: 3600}}})
	page := httptest.NewRecorder()
	m.handler().ServeHTTP(page, httptest.NewRequest("GET", "/metrics", nil))
	for _, want := range []string{`reported_seconds_total{region="other"} 90000`, `{cause="unknown",region="other"} 86400`} {
		if !strings.Contains(page.Body.String(), want+"\n") {
			t.Errorf("no %s in\n%s", want, page.Body)
		}
	}
}
