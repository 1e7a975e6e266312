package gateway

import (
	"testing"
	"time"

	"github.com/pion/rtcp"
)

func TestAFrameIsDatedOnlyByItsToolsReports(t *testing.T) {
	const ms = time.Millisecond
	date := time.Date(2040, 1, 1, 0, 0, 0, 0, time.UTC) // after NTP's seconds have wrapped
	// A report says that the timestamps read stamp at sent, by the tool's date. It came at came, when our date had stepped by step.
	type report struct{ stamp, sent, came, step time.Duration }
	for name, c := range map[string]struct {
		reports     []report
		stamp, came time.Duration
		age         time.Duration
		doubt       string
	}{
		"in time":                        {reports: []report{{}}, stamp: 900 * ms, came: 1000 * ms, age: 100 * ms},
		"no report":                      {doubt: unreported},
		"a tool that is always behind":   {reports: []report{{}}, stamp: 5000 * ms, came: 6000 * ms, doubt: tooOld},
		"held up from the first packet":  {reports: []report{{came: 2000 * ms}}, came: 2000 * ms, doubt: tooOld},
		"held up later":                  {reports: []report{{}, {1000 * ms, 1000 * ms, 3000 * ms, 0}}, stamp: 1000 * ms, came: 3000 * ms, doubt: tooOld},
		"a report that was sent late":    {reports: []report{{}, {1000 * ms, 1090 * ms, 1090 * ms, 0}}, stamp: 1000 * ms, came: 1300 * ms, age: 299 * ms},
		"timestamps that paused":         {reports: []report{{}, {1000 * ms, 9000 * ms, 9000 * ms, 0}}, stamp: 1000 * ms, came: 9050 * ms, age: 50 * ms},
		"timestamps that jumped":         {reports: []report{{}}, stamp: time.Minute, came: 1000 * ms, doubt: unreported},
		"another machine's date":         {reports: []report{{sent: time.Minute}}, doubt: unreported},
		"a step that the tool ignores":   {reports: []report{{}, {time.Hour, time.Hour, time.Hour, time.Minute}}, stamp: time.Hour, came: time.Hour + 50*ms, age: 50 * ms},
		"a step back that the tool sees": {reports: []report{{}, {time.Hour, time.Hour - time.Minute, time.Hour, -time.Minute}}, stamp: time.Hour, came: time.Hour + 50*ms, age: 50 * ms},
	} {
		clock, ticks := captureClock{rate: 90000}, func(d time.Duration) uint32 { return uint32(d*90/ms) - 1000 }
		for _, r := range c.reports {
			sent := date.Add(r.sent)
			ntp := uint64(sent.Unix()+2208988800)<<32 | uint64(sent.Nanosecond())<<32/1e9
			clock.report(r.came, date.Add(r.came+r.step), &rtcp.SenderReport{NTPTime: ntp, RTPTime: ticks(r.stamp)})
		}
		if age, doubt := clock.age(c.came, ticks(c.stamp)); doubt != c.doubt || age < c.age || age > c.age+2*ms {
			t.Errorf("%s: got %v and %q, want %v and %q", name, age, doubt, c.age, c.doubt)
		}
	}
}
