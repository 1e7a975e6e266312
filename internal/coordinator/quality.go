package coordinator

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/sys/ration"
)

// otherRegion stands for any that has never had a relay. A party may name what it likes, and each name would be a series.
const otherRegion = "other"

// quality counts the good and bad seconds in the reports that this coordinator has stored.
type quality struct {
	seconds, bad *prometheus.CounterVec
	relays       func() []table.Entry
	// weights are what each token has added, in lots.
	weights ration.Rate[cell.Holder]

	mu       sync.Mutex
	regions  map[string]bool
	listedAt time.Time
}

func newQuality(add promauto.Factory, prefix string, relays func() []table.Entry) *quality {
	q := &quality{
		relays: relays, regions: map[string]bool{},
		weights: ration.Rate[cell.Holder]{Every: lot / streamsAtOnce, Burst: int(heaviest / lot)},
		seconds: add.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "reported_seconds_total", Help: "Seconds of the streams in the reports that were stored here, by the receiver's region.",
		}, []string{"region"}),
		bad: add.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "reported_bad_seconds_total", Help: "Those that were bad, by the cause that the receiver could tell.",
		}, []string{"region", "cause"}),
	}
	q.add(otherRegion, 0, nil)
	return q
}

const (
	// streamsAtOnce is more than a party can receive: four others with eight tracks each, and three with four.
	streamsAtOnce = 48
	// aheadBy allows for a backend's clock.
	aheadBy = time.Minute
	// Nobody can check what a party says that it saw. So a token adds only heaviest at once, which is beyond nearly any call, and then what time allows.
	heaviest, lot = 24 * time.Hour, 10 * time.Minute
)

// plausible reports whether a report's seconds can have passed since its token was issued. If not, its writer lied or its clock leapt, and it is not counted.
func plausible(r report.Report, tokenAge time.Duration) bool {
	claimed := 0.0
	for _, s := range r.Streams {
		claimed += float64(max(s.Seconds, s.BadSeconds))
	}
	return claimed <= streamsAtOnce*(max(tokenAge, 0)+aheadBy).Seconds()
}

func (q *quality) count(now time.Duration, by cell.Holder, r report.Report) {
	seconds, bad := 0.0, map[report.Cause]float64{}
	for _, s := range r.Streams {
		if s.Seconds == 0 { // of an older release, which does not say of how many the bad ones were
			continue
		}
		seconds += float64(s.Seconds)
		bad[report.Unknown] += float64(s.BadSeconds - s.Spells.Seconds())
		for _, spell := range s.Spells {
			bad[spell.Cause] += float64(spell.Seconds)
		}
	}
	counted := q.allow(now, by, seconds)
	for cause := range bad {
		bad[cause] = min(bad[cause], seconds) * counted / seconds
	}
	q.add(q.label(r.Region), counted, bad)
}

// allow returns how many of a report's seconds count.
func (q *quality) allow(now time.Duration, by cell.Holder, seconds float64) (allowed float64) {
	for ; allowed < seconds && q.weights.Wait(now, by) == 0; allowed += lot.Seconds() {
		q.weights.Spend(now, by)
	}
	return min(allowed, seconds)
}

func (q *quality) add(region string, seconds float64, bad map[report.Cause]float64) {
	q.seconds.WithLabelValues(region).Add(seconds)
	for _, cause := range report.Causes { // zeros too, or a rate would miss a cause's first seconds
		q.bad.WithLabelValues(region, string(cause)).Add(bad[cause])
	}
}

func (q *quality) label(region string) string {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.regions[region] && time.Since(q.listedAt) > time.Second {
		q.listedAt = time.Now()
		for _, e := range q.relays() {
			q.regions[e.Region] = true
		}
	}
	if region == "" || !q.regions[region] {
		return otherRegion
	}
	return region
}
