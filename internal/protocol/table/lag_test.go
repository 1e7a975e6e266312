package table

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

func TestARelayLagsOnlyIfItHasLongBeenSlowerThanItsRegion(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		a, b []time.Duration
		want bool
	}{
		"slow twice":                          {[]time.Duration{20 * ms, 500 * ms, 400 * ms}, []time.Duration{20 * ms, 20 * ms, 30 * ms}, true},
		"slow once":                           {[]time.Duration{20 * ms, 20 * ms, 500 * ms}, []time.Duration{20 * ms, 20 * ms, 20 * ms}, false},
		"well again":                          {[]time.Duration{20 * ms, 500 * ms, 500 * ms, 20 * ms}, []time.Duration{20 * ms, 20 * ms}, false},
		"always further away":                 {[]time.Duration{300 * ms, 300 * ms, 300 * ms}, []time.Duration{20 * ms, 20 * ms, 20 * ms}, false},
		"its whole region slows":              {[]time.Duration{20 * ms, 500 * ms, 500 * ms}, []time.Duration{20 * ms, 500 * ms}, false},
		"its neighbour was last timed before": {[]time.Duration{20 * ms, 500 * ms, 500 * ms}, []time.Duration{20 * ms}, false},
		"it has no neighbour":                 {[]time.Duration{20 * ms, 500 * ms, 500 * ms}, nil, false},
	} {
		var table Table
		for id, trips := range map[string][]time.Duration{"a": c.a, "b": c.b} {
			table.Put(time.Second, Entry{ID: id, Addr: netip.MustParseAddrPort("192.0.2.1:1"), Lagging: true})
			for turn, trip := range trips {
				table.Timed(time.Duration(1+turn)*TimeEvery, id, trip)
			}
		}
		if e := table.Entries(4 * TimeEvery); e[0].Lagging != c.want || e[1].Lagging {
			t.Errorf("%s: a lags: %v, and b: %v", name, e[0].Lagging, e[1].Lagging)
		}
		if table.Entries(5*TimeEvery + timingLife)[0].Lagging {
			t.Errorf("%s: old timings still count", name)
		}
	}
}

func TestALongerRouteIsAcceptedInTimeButASlowRelayNever(t *testing.T) {
	const ms, lost, gap = time.Millisecond, 0, TimeEvery + ReportEvery
	// Each has the trips that repeat after a first of 20 ms.
	for name, c := range map[string]struct {
		a, b []time.Duration
		// a lags for at least the first of these, and no longer than the second.
		least, most time.Duration
	}{
		"a longer route":                {[]time.Duration{200 * ms, 210 * ms, 195 * ms}, []time.Duration{20 * ms}, 4 * time.Minute, 6 * time.Minute},
		"a queue that comes and goes":   {[]time.Duration{200 * ms, 260 * ms}, []time.Duration{20 * ms}, 59 * time.Minute, time.Hour},
		"a full queue":                  {append(slices.Repeat([]time.Duration{200 * ms}, 19), lost), []time.Duration{20 * ms}, 59 * time.Minute, time.Hour},
		"longer than a call could bear": {[]time.Duration{500 * ms}, []time.Duration{20 * ms}, 59 * time.Minute, time.Hour},
		// Were b's accepted, a would lag beside it.
		"a longer route to the region": {[]time.Duration{200 * ms, 200 * ms, lost}, []time.Duration{200 * ms}, 0, 2 * TimeEvery},
	} {
		var table Table
		var now, lagged time.Duration
		knock := func(id string, trip time.Duration) {
			now += gap / 2
			if table.Put(now, Entry{ID: id, Addr: netip.MustParseAddrPort("192.0.2.1:1")}); trip != lost {
				table.Timed(now, id, trip)
			}
		}
		round := func(a, b time.Duration) (lags bool) {
			knock("a", a)
			knock("b", b)
			return table.Entries(now)[0].Lagging
		}
		round(20*ms, 20*ms)
		for n := 0; now < time.Hour; n++ {
			if round(c.a[n%len(c.a)], c.b[n%len(c.b)]) {
				lagged += gap
			}
		}
		if lagged < c.least || lagged > c.most {
			t.Errorf("%s: it lagged for %v of an hour, want %v to %v", name, lagged, c.least, c.most)
		}
		if round(800*ms, 20*ms); !round(800*ms, 20*ms) {
			t.Errorf("%s: it then turns slow, and does not lag", name)
		}
	}
}
